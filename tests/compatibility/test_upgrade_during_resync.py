import time

from harness.cluster import SHELVES
from harness.releases import make_release_view

SETTINGS = {"watchdog.hang_timeout": "5s", "detection.peer_timeout": "20s",
            "detection.shelf_timeout": "20s", "giveback.automatic": False,
            "checkpoint.interval": "1h"}


def test_level_rises_if_the_partner_is_upgraded_during_a_resync(unstarted_cluster):
    cluster = unstarted_cluster
    make_release_view(cluster).start(settings=SETTINGS).create_volume("data")
    cluster.run_dev("kill", "manager", "pair0-a")
    cluster.run_dev("start", "manager", "pair0-a")
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("giveback", "pair0-a")
    cluster.wait_for_pools(takeover_possible=True)
    lock = ("snapshot", "create", "locked", "--volume", "data", "--lock", "1h")
    assert "upgrade" in cluster.run(*lock, expected_status=1).stderr

    # Without an alert, the owner starts resyncs at the feature level of the last heartbeat.
    cluster.run_dev("kill", "pair0-b-watchdog")
    cluster.run_dev("kill", "pair0-b")
    time.sleep(0.5)
    cluster.run_dev("pause", *SHELVES)
    time.sleep(0.5)  # One of them now waits for its mailbox record.
    cluster.run_dev("start", "pair0-b", "pair0-b-watchdog")
    cluster.run_dev("resume", *SHELVES)
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run(*lock)

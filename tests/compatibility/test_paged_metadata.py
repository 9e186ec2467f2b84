"""Metadata of many pages, in an upgraded pair and in one of which one controller is upgraded."""

from compatibility.test_rolling_upgrade import DEPLOYED_SETTINGS
from harness.api import ApiClient
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.hourly_snapshots import HourlySnapshots, cut_power
from harness.redundancy import wait_for_redundancy
from harness.releases import SECOND_RELEASE
from harness.stored_clusters import load_cluster


def upgrade_first_controller(cluster):
    """Also upgrade the manager, and make the upgraded controller the owner of both pools."""
    cluster.run_dev("kill", "pair0-a", "manager")
    cluster.run_dev("start", "pair0-a", "manager")
    wait_for_redundancy(cluster)
    cluster.run("takeover", "pair0-b")


def test_previous_release_opens_the_checkpoints_of_a_mixed_pair(unstarted_cluster,
                                                                unstarted_released):
    cluster = unstarted_cluster
    released = unstarted_released.start(settings=DEPLOYED_SETTINGS | STALL_TOLERANT_SETTINGS)
    history = HourlySnapshots(released, 128)
    history.add_hours(64)
    released.run("snapshot", "delete", history.get_snapshot_name(5), "--volume", history.volumes[0])
    upgrade_first_controller(cluster)

    history.add_hours(63)
    api = ApiClient(cluster)
    api.send_request("POST", "/v1/snapshots/delete",
                     {"name": history.get_snapshot_name(0), "volumes": history.volumes})
    history.add_hours(1)
    cluster.wait_for_pools("pair0-a", current_owner="pair0-a", journal_used_bytes=0)

    cut_power(released)
    history.verify_snapshots([1, 63, 64, 127])
    released.stop()
    released.run("check")

    cluster.run_dev("up")
    wait_for_redundancy(cluster)
    history.add_hours(2)
    cluster.wait_for_pools(journal_used_bytes=0)
    cut_power(cluster)
    history.verify_snapshots([1, 63, 64, 129])
    cluster.stop()
    cluster.run("check")


def take_hourly_snapshots(released):
    released.start(settings=DEPLOYED_SETTINGS | STALL_TOLERANT_SETTINGS)
    history = HourlySnapshots(released, 128)
    history.add_hours(24)
    released.run("snapshot", "delete", history.get_snapshot_name(5), "--volume", history.volumes[0])
    released.wait_for_checkpoint()
    return history.export_state()


def test_unpaged_metadata_grows_beyond_its_limit_after_the_upgrade(unstarted_cluster):
    cluster = unstarted_cluster
    state = load_cluster(cluster, SECOND_RELEASE, take_hourly_snapshots)
    cluster.run_dev("up")
    wait_for_redundancy(cluster)
    history = HourlySnapshots(cluster, 128, state)
    history.add_hours(106)
    cluster.wait_for_pools(journal_used_bytes=0)
    cut_power(cluster)
    history.verify_snapshots([1, 23, 24, 129])
    cluster.stop()
    cluster.run("check")

"""A pool of the previous release grows onto a fourth shelf."""

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.redundancy import wait_for_redundancy


def test_upgraded_pool_widens_its_stripes(unstarted_cluster, unstarted_released, start_writer):
    cluster = unstarted_cluster
    unstarted_released.start(settings={**STALL_TOLERANT_SETTINGS, "journal.sync": True})
    writer = start_writer(unstarted_released, unstarted_released.create_volume("old"))
    writer.wait_for_progress()
    unstarted_released.stop()
    cluster.run_dev("up")
    wait_for_redundancy(cluster)

    cluster.run_dev("add-shelf", "pair0")
    cluster.wait_for_pools(data_column_count=6, restriping_bytes=0, degraded_bytes=0)
    cluster.run_dev("kill", "pair0-shelf0")
    writer.wait_for_progress()
    writer.verify_contents()
    assert "exactly 3" in unstarted_released.run("status", expected_status=1).stderr

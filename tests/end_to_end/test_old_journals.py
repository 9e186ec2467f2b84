import shutil

import pytest

from harness.cluster import CONTROLLERS, STALL_TOLERANT_SETTINGS
from harness.journal_loss import stop_controllers
from harness.waiting import wait_until

BLOCK_SIZE = 4096


# A resync gives the mirror a new journal ID, and the copies are then refused for that reason.
@pytest.mark.cluster_settings(STALL_TOLERANT_SETTINGS)
def test_journals_from_before_the_last_checkpoint_keep_the_pool_offline(cluster, start_gateway):
    """The mailbox shows no commit after its checkpoint, but one can have followed it."""
    gateway = start_gateway(cluster.create_volume("data"))
    handle = gateway.connect("data")
    handle.pwrite(b"a" * BLOCK_SIZE, 0)
    journals = [(cluster.directory / name / "journal").resolve() for name in CONTROLLERS]
    for journal in journals:
        shutil.copy(journal, f"{journal}.old")
    handle.pwrite(b"b" * 2 * BLOCK_SIZE, 0)
    # Each pool needs a checkpoint after the copy, and no commit after that checkpoint. An idle
    # gateway or manager causes one at a random time.
    handle.shutdown()
    gateway.stop()
    cluster.create_volume("other", controller="pair0-b")
    cluster.run_dev("kill", "manager")
    cluster.wait_for_pool(used_bytes=2 * BLOCK_SIZE)
    cluster.wait_for_pools(journal_used_bytes=0)
    stop_controllers(cluster, "pair0")
    for journal in journals:
        shutil.move(journal, f"{journal}.intact")
        shutil.move(f"{journal}.old", journal)
    cluster.run_dev("start", *CONTROLLERS)
    wait_until(lambda: all(pool["reason"].count("before the checkpoint") == 2
                           for pool in cluster.get_pools()))
    assert {pool["state"] for pool in cluster.get_pools()} == {"offline"}

    stop_controllers(cluster, "pair0")
    shutil.move(f"{journals[1]}.intact", journals[1])
    cluster.run_dev("up")
    handle = start_gateway("data").connect("data")
    assert handle.pread(2 * BLOCK_SIZE, 0) == b"b" * 2 * BLOCK_SIZE

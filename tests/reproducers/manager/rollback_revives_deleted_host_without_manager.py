"""Once a revocation has returned, no request of the host starts.

`host delete` succeeds. Both journals are then lost without journal.sync, the manager stops, and the
operator accepts the data loss. The deleted host attaches its volume and writes.

If the deletion fails because checkpoints are stalled, they resume and it is repeated.

--control waits for a checkpoint after the deletion.
"""

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.moves import limit_checkpoints, roll_back_pair
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def can_write(host):
    try:
        with Gateway(host, ["data"]) as gateway:
            handle = gateway.connect("data")
            handle.pwrite(bytes(512), 0)
            handle.shutdown()
    except AssertionError:
        return False
    return True


def run_case():
    with start_cluster(settings={"journal.sync": "false", **STALL_TOLERANT_SETTINGS}) as cluster:
        host = register_host(cluster, "db1", cluster.create_volume("data"))
        assert can_write(host), "the host cannot write before its deletion"
        cluster.wait_for_pools(journal_used_bytes=0)
        if not IS_CONTROL:
            limit_checkpoints(cluster, "pair0", "1")
        if cluster.run("host", "delete", "db1", "--timeout", "3s", expected_status=None).returncode:
            limit_checkpoints(cluster, "pair0", "0")
            cluster.run("host", "delete", "db1")
        assert not can_write(host), "host delete did not revoke the credential"
        if IS_CONTROL:
            cluster.wait_for_pools(journal_used_bytes=0)
        cluster.run_dev("kill", "manager")
        roll_back_pair(cluster, "pair0")
        cluster.wait_for_pools(state="online")
        is_revived = can_write(host)
        return is_revived, (
            f"after the rollback, the deleted host {'writes' if is_revived else 'is refused'}")


run_script(run_case)

"""Once a revocation has returned, no request of the host starts.

`host delete` succeeds. Both journals are then lost without journal.sync, and the operator accepts
the data loss. The deleted host attaches its volume and writes, although a manager runs and
`host list` does not have it.

--control waits for a checkpoint after the deletion.
"""

import dataclasses
import time

from harness.gateway import Gateway
from harness.moves import limit_checkpoints, roll_back_pair
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def can_write(cluster, host_file):
    try:
        with Gateway(dataclasses.replace(cluster, host_file=host_file), ["data"]) as gateway:
            gateway.connect("data").pwrite(bytes(512), 0)
    except AssertionError:
        return False
    return True


def run_case():
    with start_cluster(settings={"journal.sync": "false"}) as cluster:
        host_file = cluster.directory / "db1.toml"
        cluster.run("host", "create", "db1", "--output", host_file)
        cluster.run("volume", "map", cluster.create_volume("data"), "db1")
        time.sleep(3)
        cluster.wait_for_pools(journal_used_bytes=0)
        if not IS_CONTROL:
            limit_checkpoints(cluster, "pair0", "1")
        # Without a checkpoint, the deletion takes effect and the command fails.
        cluster.run("host", "delete", "db1", "--timeout", "3s", expected_status=None)
        assert not can_write(cluster, host_file), "host delete did not revoke the credential"
        if IS_CONTROL:
            cluster.wait_for_pools(journal_used_bytes=0)
        roll_back_pair(cluster, "pair0")
        cluster.wait_for_pools(state="online")
        time.sleep(8)
        hosts = cluster.run_json("host", "list")["hosts"]
        is_revived = can_write(cluster, host_file)
        return is_revived, (f"8 s after the rollback the hosts are {hosts}, and the deleted host "
                            f"{'writes' if is_revived else 'is refused'}")


run_script(run_case)

"""Restoring the cluster file undoes a raised data_disks_per_shelf that installed no disk.

A controller restarts while the cluster file has a higher data_disks_per_shelf, and its next
checkpoint stores the empty slots. The operator restores the file and restarts every node. The slots
stay `unavailable`: `rolling-restart` and `disk grow` refuse the pool, `disk add` finds nothing to
add, and `disk replace` does not know the names that `disk list` prints.

--control restarts the controller with the unchanged file.
"""

from harness.attachment import Attachment, write_bytes
from harness.cluster import POOL, get_output
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.waiting import wait_until


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, journal_size="32M")
        original_config = cluster.config_path.read_text()
        installed_count = len(cluster.list_disks())
        if not IS_CONTROL:
            cluster.edit_config("^data_disks_per_shelf = .*", "data_disks_per_shelf = 4", count=1)
        cluster.run("takeover", "pair0-a")
        cluster.stop_node("pair0-a")
        cluster.run_dev("start", "pair0-a")
        cluster.run("giveback", "pair0-a")
        cluster.create_volume("data", "1M")
        with Attachment(cluster, "data") as handle:
            write_bytes(handle, b"x" * 65536)
        cluster.wait_for_checkpoint()

        cluster.config_path.write_text(original_config)
        cluster.run_dev("down")
        cluster.run_dev("up")
        wait_until(
            lambda: sum(disk["state"] == "online" for disk in cluster.list_disks())
            == installed_count,
            "the installed disks are online",
        )
        empty_slot_count = len(cluster.list_disks()) - installed_count
        if empty_slot_count == 0:
            wait_for_repair(cluster)
        refusals = []
        for command in (["rolling-restart"], ["disk", "grow", POOL]):
            result = cluster.run(*command, expected_status=None)
            if result.returncode != 0:
                refusals.append(get_output(result))
        return bool(empty_slot_count and refusals), f"{empty_slot_count} empty slots; {refusals}"


run_script(check_case)

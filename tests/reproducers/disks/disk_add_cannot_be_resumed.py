"""`disk add` works online, by the steps of docs/disks.md.

A pool is created with 2 data disks per shelf. data_disks_per_shelf is raised to 3 and `disk add`
succeeds. It is then raised to 4, with the same data_disk_size, and `disk add` is refused: "the
cluster file gives pool ... data disks of 121M, but they have 162M". The same refusal follows when
the first `disk add` is interrupted after one shelf, or when one shelf has restarted with the new
file.

--control raises data_disks_per_shelf from 2 to 4 in one step.
"""

from harness.cluster import POOL, get_output
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, journal_size="32M")
        for disk_count in [4] if IS_CONTROL else [3, 4]:
            cluster.edit_config(
                "^data_disks_per_shelf = .*", f"data_disks_per_shelf = {disk_count}", 1
            )
            result = cluster.run("disk", "add", POOL, expected_status=None)
            if result.returncode != 0:
                return True, f"`disk add` to {disk_count} disks failed: {get_output(result)}"
        return False, "the pool has 4 disks per shelf"


run_script(check_case)

"""After the loss of its shelves, a pool can be created again for the restore of a backup.

docs/runbook.md says to restore the volumes of a pool that has lost two shelves, and names
`pool create PAIR --recreate` for empty shelves. The controllers have kept their journals, so the
command times out. Neither it nor `status` says that the journals must be removed.

--control also removes both journals.
"""

import shutil

from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS, get_output
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, journal_size="32M")
        cluster.create_volume("data", "1M")
        for name in (*WATCHDOGS, *CONTROLLERS, *SHELVES):
            cluster.stop_node(name)
        for name in SHELVES:
            shutil.rmtree(cluster.directory / name)
        if IS_CONTROL:
            for name in CONTROLLERS:
                (cluster.directory / name / "journal").unlink()
        cluster.run_dev("start", *SHELVES, *CONTROLLERS, *WATCHDOGS)
        result = cluster.run("pool", "create", "pair0", "--recreate", expected_status=None)
        return (
            result.returncode != 0 and "journal" not in get_output(result),
            f"pool create --recreate: status {result.returncode}: {get_output(result)}",
        )


run_script(check_case)

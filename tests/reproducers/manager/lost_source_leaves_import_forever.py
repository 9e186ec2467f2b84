"""An interrupted move leaves no orphan, and its partial copy is deleted.

pair0 is lost for good while a volume moves from it to pair1. The operator deletes pair0 from the
cluster file and runs `pair remove pair0`, as the runbook says. The destination
keeps the partial copy, its reserved space and the volume's name forever. `move list` is empty and
`move cancel` finds nothing, so the volume cannot be created again for a restore from a backup.

--control: the move is cancelled before pair0 is lost.
"""

import os
import time

from harness.gateway import Gateway
from harness.pairs import delete_pair_from_cluster_file, list_pair_nodes
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB
from harness.waiting import wait_until


def run_case():
    with start_cluster(pair_count=2) as cluster:
        cluster.create_volume("records", "64M", "pair0-a")
        with Gateway(cluster, ["records"]) as gateway:
            for offset in (0, 32 * MIB):
                gateway.connect("records").pwrite(os.urandom(32 * MIB), offset)
        cluster.run(
            "volume", "move", "records", "--to", "pair1-a", "--max-bandwidth", "4M", "--no-wait"
        )
        wait_until(lambda: cluster.run_json("move", "list")["moves"][0]["copied_bytes"] > 8 * MIB)
        if IS_CONTROL:
            cluster.run("move", "cancel", "records")
            time.sleep(5)
        cluster.run_dev("kill", *list_pair_nodes("pair0"))
        delete_pair_from_cluster_file(cluster, "pair0")
        cluster.run("pair", "remove", "pair0")
        cluster.run_dev("kill", "manager")
        cluster.run_dev("start", "manager")
        time.sleep(20)

        for command in (
            "catalog rebuild",
            "move list",
            "move cancel records --accept-data-loss",
            "volume delete records --force",
            "volume create records --size 64M",
        ):
            result = cluster.run(*command.split(), "--timeout", "3s", expected_status=None)
            print(f"{command}: status {result.returncode} {result.stderr.strip()}")
        (pool,) = cluster.get_pools("pair1-a")
        leaked_mib = (pool["used_bytes"] + pool["reserved_bytes"]) // MIB
        return (
            result.returncode != 0 or leaked_mib > 0,
            (
                f"creating 'records' exits with {result.returncode}, and the destination has "
                f"{leaked_mib} MiB used or reserved"
            ),
        )


run_script(run_case)

"""Mappings move with a volume, and its hosts follow without an error.

pair1 is lost and gets empty disks, and the operator runs `pool create pair1 --recreate`, as the
runbook says. The new pools know no host until a manager's next full synchronization, up to a
minute later. A volume that moves there meanwhile loses all of its mappings for good, and its
host's requests fail.

--control: the move starts 65 s after `pool create`.
"""

import time

import nbd

from harness.gateway import Gateway
from harness.hosts import register_host
from harness.pairs import replace_pair_disks
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def run_case():
    with start_cluster(pair_count=2) as cluster:
        cluster.create_volume("records", "4M", "pair0-a")
        host = register_host(cluster, "db1", "records")
        with Gateway(host, ["records"]) as gateway:
            handle = gateway.connect("records")
            handle.pwrite(b"1" * 4096, 0)
            replace_pair_disks(cluster, "pair1")
            cluster.run("pool", "create", "pair1", "--recreate")
            cluster.wait_for_pools(state="online", mirror_state="in_sync")
            time.sleep(65 if IS_CONTROL else 5)
            print(cluster.run("volume", "move", "records", "--to", "pair1-a").stdout, end="")
            outcome = "succeeds"
            try:
                handle.pwrite(b"2" * 4096, 0)
            except nbd.Error as error:
                outcome = f"fails with {error.errno}"
            hosts = [
                entry["name"] for entry in cluster.run_json("volume", "show", "records")["hosts"]
            ]
            return (
                hosts != ["db1"] or outcome != "succeeds",
                f"after the move the volume is mapped to {hosts}, and a write of db1 {outcome}",
            )


run_script(run_case)

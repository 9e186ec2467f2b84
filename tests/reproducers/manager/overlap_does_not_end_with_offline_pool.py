"""A revocation applies to the pools that answer, and a timed overlap ends.

A host with a volume on pair0 is rotated with `--overlap 10s`. An unrelated pair is down, and the
manager restarts. The manager runs, but neither the overlap's timer nor `host finish-rotation`
revokes the old credential in any pool: 20 s after the end time it still writes the volume.
docs/cluster.md says that only `host set-nqn` and `host set-iqn` need every pool.

--control: the manager does not restart.
"""

import dataclasses
import time

from harness.gateway import Gateway
from harness.hosts import register_host
from harness.pairs import list_pair_nodes
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def run_case():
    with start_cluster(pair_count=3) as cluster:
        cluster.create_volume("records", "4M", "pair0-a")
        old_host = register_host(cluster, "db1", "records")
        new_host = dataclasses.replace(cluster, host_file=cluster.directory / "new.toml")
        cluster.run("host", "rotate", "db1", "--overlap", "10s", "--output", new_host.host_file)
        cluster.run_dev("kill", *list_pair_nodes("pair2")[:4])
        if not IS_CONTROL:
            cluster.run_dev("kill", "manager")
            cluster.run_dev("start", "manager")
        time.sleep(30)
        result = cluster.run(
            "host", "finish-rotation", "db1", "--timeout", "2s", expected_status=None
        )
        print(f"host finish-rotation: status {result.returncode} {result.stderr.strip()}")
        print(cluster.run("host", "list").stdout, end="")
        with Gateway(new_host, ["records"]) as gateway:
            gateway.connect("records").pwrite(bytes(4096), 0)
        try:
            with Gateway(old_host, ["records"]) as gateway:
                gateway.connect("records").pwrite(bytes(4096), 0)
        except AssertionError as error:
            return False, f"the old credential is refused: {str(error).strip().splitlines()[-1]}"
        return True, "the old credential attaches and writes the volume after the overlap's end"


run_script(run_case)

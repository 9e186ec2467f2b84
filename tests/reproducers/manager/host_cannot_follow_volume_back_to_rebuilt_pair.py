"""Gateways follow a move, and a host sees no error.

A host writes a volume throughout. The operator drains and removes pair0, gives it empty disks,
creates its pools, adds it again and moves the volume back. No data is lost at any step. The
gateway still holds its client of the former pool, which has failed permanently, and uses it to
follow the move, so every later request fails.

--control: pair0 is restarted with its disks, so its pools are not created again.
"""

import time

import nbd

from harness.gateway import Gateway
from harness.hosts import register_host
from harness.pairs import list_pair_nodes, replace_pair_disks
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def run_case():
    with start_cluster(pair_count=2) as cluster:
        cluster.create_volume("records", "4M", "pair0-a")
        host = register_host(cluster, "db1", "records")
        with Gateway(host, ["records"]) as gateway:
            handle = gateway.connect("records")
            handle.pwrite(b"1" * 4096, 0)
            cluster.run("pair", "drain", "pair0")
            cluster.run("pair", "remove", "pair0")
            handle.pwrite(b"2" * 4096, 0)

            if IS_CONTROL:
                cluster.run_dev("kill", *list_pair_nodes("pair0"))
                cluster.run_dev("start", *reversed(list_pair_nodes("pair0")))
            else:
                replace_pair_disks(cluster, "pair0")
                cluster.run("pool", "create", "pair0")
            cluster.wait_for_pools(state="online", mirror_state="in_sync")
            cluster.run("pair", "add", "pair0")
            handle.pwrite(b"3" * 4096, 0)
            print(cluster.run("volume", "move", "records", "--to", "pair0-a").stdout, end="")

            errors = []
            for _ in range(5):
                try:
                    assert handle.pread(4096, 0) == b"3" * 4096
                    handle.pwrite(b"4" * 4096, 4096)
                except nbd.Error as error:
                    errors.append(error.errno)
                time.sleep(1)
            if errors:
                print(gateway.log_path.read_text().splitlines()[-1])
            return bool(errors), f"errors of the host after the move back: {errors}"


run_script(run_case)

"""An idle host learns of a move within 5 s, and `pair drain` waits for that.

An idle host's volume moves twice between the pools of pair0. The operator then drains and removes
pair0 and stops its nodes. An idle client follows only one move in each 5 s, so it is still on pair0
when the drain's wait ends. Its next request never completes.

--control: the volume does not move before the drain.
"""

import time

import nbd

from harness.gateway import Gateway
from harness.hosts import register_host
from harness.pairs import list_pair_nodes
from harness.reproducer import IS_CONTROL, run_script, start_cluster

READ_TIMEOUT_SECONDS = 30


def run_case():
    with start_cluster(pair_count=2) as cluster:
        cluster.create_volume("records", "4M", "pair0-a")
        host = register_host(cluster, "db1", "records")
        with Gateway(host, ["records"]) as gateway:
            handle = gateway.connect("records")
            handle.pwrite(b"1" * 4096, 0)
            for controller in () if IS_CONTROL else ("pair0-b", "pair0-a"):
                cluster.run("volume", "move", "records", "--to", controller)
            cluster.run("pair", "drain", "pair0")
            cluster.run("pair", "remove", "pair0")
            cluster.run_dev("kill", *list_pair_nodes("pair0"))

            cookie = handle.aio_pread(nbd.Buffer(4096), 0)
            deadline = time.monotonic() + READ_TIMEOUT_SECONDS
            while not handle.aio_command_completed(cookie):
                if time.monotonic() > deadline:
                    print(gateway.log_path.read_text().splitlines()[-1])
                    return True, f"a read has no reply after {READ_TIMEOUT_SECONDS} s"
                handle.poll(200)
            return False, "the host reads its volume on pair1"


run_script(run_case)

"""After `move cancel --accept-data-loss`, no write to the abandoned copy is acknowledged.

After a move's cutover, the manager's machine loses its route to the destination's controllers and
shelves, which keep running. The command returns the volume to the source. An attached host keeps
writing to the destination, and the source's copy lacks those writes.

--control keeps the route, so the command is refused.
"""

import contextlib
import subprocess
import tomllib

import nbd

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.moves import start_move_and_wait_for_commit
from harness.pairs import list_pair_nodes
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB

MANAGER_GROUP_ID = 64123
VOLUME_SIZE = 3 * MIB


def cut_manager_from_pair(cluster, pair_index, verdict):
    pair = tomllib.loads(cluster.config_path.read_text())["pairs"][pair_index]
    rules = ["add table inet faults",
             "add chain inet faults output { type filter hook output priority 0; }"]
    for nodes, port_count in ((pair["controllers"], 2), (pair["shelves"], 1)):
        for node in nodes:
            first_port = int(node["address"].rsplit(":", 1)[1])
            rules += [f"add rule inet faults output meta skgid {MANAGER_GROUP_ID} "
                      f"tcp dport {first_port + index} {verdict}" for index in range(port_count)]
    subprocess.run(["/usr/sbin/nft", "-f", "-"], input="\n".join(rules), text=True, check=True)


def run_case(verdict="drop", cancel_context=contextlib.nullcontext,
             options=("--destination-stopped",)):
    with start_cluster(pair_count=2, settings=STALL_TOLERANT_SETTINGS) as cluster:
        cluster.run_dev("kill", "manager")
        prefix = ["setpriv", f"--regid={MANAGER_GROUP_ID}", "--clear-groups"]
        cluster.with_prefix(prefix).run_dev("start", "manager")
        with Gateway(cluster, [cluster.create_volume("data", str(VOLUME_SIZE))]) as gateway:
            handle = gateway.connect("data")
            handle.pwrite(b"0" * VOLUME_SIZE, 0)
            start_move_and_wait_for_commit(cluster, "pair1")
            handle.pwrite(b"1" * 512, 0)
            if not IS_CONTROL:
                cut_manager_from_pair(cluster, 1, verdict)
            with cancel_context(cluster):
                result = cluster.run("move", "cancel", "data", "--accept-data-loss", "--timeout",
                                     "3s", *options, expected_status=None)
            if result.returncode != 0:
                return False, f"the command is refused: {result.stderr.strip()}"
            try:
                handle.pwrite(b"2" * 512, 0)
            except nbd.Error as error:
                return False, f"the attached host's write fails with {error.errno}"
        cluster.run_dev("kill", *list_pair_nodes("pair1")[:4])
        with Gateway(cluster, ["data"], "--read-only") as gateway:
            data = bytes(gateway.connect("data").pread(512, 0)[:4])
        return data != b"2222", ("a write of b'2222' is acknowledged after the command has exited "
                                 f"with 0, and the source's copy holds {data!r}")


if __name__ == "__main__":
    run_script(run_case)

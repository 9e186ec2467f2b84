"""`move cancel --accept-data-loss` is refused while the destination is online.

After a move's cutover, the manager's machine loses its route to the destination's controllers, so
the move stays `committed`. A host keeps writing there, and `status` reports the pool as online. The
command succeeds, and both pools then accept writes of the volume.

--control keeps the route.
"""

import subprocess
import time
import tomllib

from harness.gateway import Gateway
from harness.moves import overwrite_volume, start_move_and_wait_for_commit
from harness.reproducer import IS_CONTROL, run_script, start_cluster

MANAGER_GROUP_ID = 64123


def cut_manager_from_controllers(cluster, pair_index):
    pair = tomllib.loads(cluster.config_path.read_text())["pairs"][pair_index]
    rules = ["add table inet faults",
             "add chain inet faults output { type filter hook output priority 0; }"]
    for controller in pair["controllers"]:
        port = int(controller["address"].rsplit(":", 1)[1])
        rules.append(f"add rule inet faults output meta skgid {MANAGER_GROUP_ID} "
                     f"tcp dport {port}-{port + 1} drop")
    subprocess.run(["/usr/sbin/nft", "-f", "-"], input="\n".join(rules), text=True, check=True)


def run_case():
    with start_cluster(pair_count=2) as cluster:
        cluster.run_dev("kill", "manager")
        prefix = ["setpriv", f"--regid={MANAGER_GROUP_ID}", "--clear-groups"]
        cluster.with_prefix(prefix).run_dev("start", "manager")
        cluster.create_volume("data", "1M")
        overwrite_volume(cluster, {})
        with Gateway(cluster, ["data"]) as gateway:
            handle = gateway.connect("data")
            start_move_and_wait_for_commit(cluster, "pair1")
            handle.pwrite(b"1" * 512, 0)
            if not IS_CONTROL:
                cut_manager_from_controllers(cluster, 1)
                time.sleep(1)
            state = cluster.get_pools("pair1-a")[0]["state"]
            result = cluster.run("move", "cancel", "data", "--accept-data-loss",
                                 "--destination-stopped", "--timeout", "3s",
                                 expected_status=None)
            if result.returncode != 0:
                return False, f"the command is refused: {result.stderr.strip()}"
            handle.pwrite(b"2" * 512, 0)
            with Gateway(cluster, ["data"], "--read-only") as second_gateway:
                data = bytes(second_gateway.connect("data").pread(512, 0)[:4])
        return True, (f"the destination is {state}, and the command exits with 0; a write of "
                      f"b'2222' is acknowledged afterwards, and a new attachment reads {data!r}")


run_script(run_case)

# Known issue: shows in every run.
"""Hosts follow a move, and no planned operation takes a host's last path.

A firewall keeps an attached host from the controllers of pair1. `volume move --to pair1` exits with
0, and the host's next write gets no reply.

--control has no firewall.
"""

import subprocess
import threading
import tomllib

from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster

HOST_GROUP_ID = 64124


def cut_host_from_controllers(cluster, pair_index):
    pair = tomllib.loads(cluster.config_path.read_text())["pairs"][pair_index]
    rules = ["add table inet faults",
             "add chain inet faults output { type filter hook output priority 0; }"]
    for controller in pair["controllers"]:
        port = int(controller["address"].rsplit(":", 1)[1])
        rules.append(f"add rule inet faults output meta skgid {HOST_GROUP_ID} "
                     f"tcp dport {port}-{port + 1} drop")
    subprocess.run(["/usr/sbin/nft", "-f", "-"], input="\n".join(rules), text=True, check=True)


def run_case():
    threading.excepthook = lambda _: None  # A blocked write fails when the gateway stops.
    with start_cluster(pair_count=2) as cluster:
        host = cluster.with_prefix(["setpriv", f"--regid={HOST_GROUP_ID}", "--clear-groups"])
        with Gateway(host, [cluster.create_volume("data", "1M")]) as gateway:
            handle = gateway.connect("data")
            handle.pwrite(bytes(512), 0)
            if not IS_CONTROL:
                cut_host_from_controllers(cluster, 1)
            result = cluster.run("volume", "move", "data", "--to", "pair1", expected_status=None)
            writer = threading.Thread(target=handle.pwrite, args=(bytes(512), 0), daemon=True)
            writer.start()
            writer.join(25)
            return writer.is_alive(), (f"the move exits with {result.returncode}; the write has no "
                                       f"reply after 25 s: {writer.is_alive()}")


run_script(run_case)

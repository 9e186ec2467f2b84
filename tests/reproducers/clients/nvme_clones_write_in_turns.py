# Known issue: shows in every run.
"""An original and its clone never both write an unshared volume.

Two machines have one NQN and Host Identifier, and different addresses. The original has a path to
the owner only, and the clone to the partner only. Both stay connected, and write in turns across a
takeover and a giveback.
--control gives the clone a Host Identifier of its own.
--process instead starts a gateway in a memory clone, which has the holder's machine and boot ID.
With --control, that clone has a boot ID of its own.
"""

import sys
import uuid

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.hosts import register_host
from harness.machines import make_machine
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost


def run_process_case(stack, directory, cluster):
    host = register_host(cluster, "db1", "records")
    boot_id = uuid.uuid4()
    clients = []
    for name in ("original", "clone"):
        machine = make_machine(host, "db1", boot_id=None if IS_CONTROL else boot_id)
        try:
            start_gateway(stack, machine, "records", directory / f"{name}.sock")
        except RuntimeError:
            assert name == "clone"
            return False, "the clone is refused"
        clients.append(connect_nbd(directory / f"{name}.sock", "records"))
    for client in clients * 2:
        client.pwrite(make_block("data"), 0)
    return True, "the original and its clone both write"


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings={"giveback.automatic": "false"})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    if "--process" in sys.argv:
        return run_process_case(stack, directory, cluster)
    host = ScriptedHost(cluster, "nvme", "db1", "records")
    original = host.connect_path(0, "127.0.1.10")
    clone = host.connect_path(1, "127.0.1.20", b"clone" if IS_CONTROL else b"original")
    results = [original.write_sector("1")]
    cluster.run("takeover", "pair0-a", "--ignore-host-paths")
    results.append(clone.write_sector("2"))
    cluster.run("giveback", "pair0-a", "--ignore-host-paths")
    results.append(original.write_sector("3"))
    return set(results) == {"ok"}, f"the writes of original, clone and original got {results}"


run_scenario(run_case)

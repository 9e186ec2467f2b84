"""Every read-write host may write a shared volume, and gateways follow its move.

Two running machines from one VM template (same /etc/machine-id, different boots and host names)
write a shared volume with the cluster file. The volume moves to the other pool.
--control gives the machines different machine IDs.
"""

import time

import nbd

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.machines import make_machine, make_machine_id
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.run(
        "volume", "create", "records", "--size", "64M", "--shared", "--controller", "pair0-a"
    )
    clients = []
    for name in ("node1", "node2"):
        machine = make_machine(cluster, name, make_machine_id(name if IS_CONTROL else "template"))
        start_gateway(stack, machine, "records", directory / f"{name}.sock",
                      "--allow-duplicate-writes")
        clients.append(connect_nbd(directory / f"{name}.sock", "records"))

    def write_on_both_nodes(duration):
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            for index, client in enumerate(clients):
                client.pwrite(make_block("data"), index * BLOCK_SIZE)
            time.sleep(0.05)

    write_on_both_nodes(11)  # The pools must have served for longer than the replacement timeout.
    cluster.run("volume", "move", "records", "--to", "pair0-b", "--no-wait")
    try:
        write_on_both_nodes(8)
    except nbd.Error as error:
        print(
            "\n".join(
                line for line in cluster.run("events").stdout.splitlines() if "writer" in line
            )
        )
        return True, f"a node that was writing the shared volume was fenced by the move: {error}"
    return False, "both nodes write after the move"


run_scenario(run_case)

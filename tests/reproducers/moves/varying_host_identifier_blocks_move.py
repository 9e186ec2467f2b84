# Extended: the cutover waits 15 s in real time.
"""A move's destination refuses the running writer of a host with --allow-multiple-addresses.

Promise: a move ends once every host has a path to the destination. Only a clone with its own
address and its own Host Identifier is refused.

Trigger: an NVMe host with --allow-multiple-addresses connects to the destination from its usual
address, but with another Host Identifier than to the source.

Effect: both controllers refuse it, and the move waits without a bound.

Cause: the option clears the addresses, and match_writer() (src/frontend/incoming_writers.cc) takes
an unknown address for a different one.

--control registers the host without the option.
"""

import time

from harness.moved_namespace import connect_and_scan, get_subsystem, scan_namespaces
from harness.moves import list_moves, wait_for_awaited_host
from harness.nvme_initiator import SUCCESS, NvmeInitiator, NvmePath, get_namespace_id
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

MOVE_TIMEOUT_SECONDS = 35


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pair_count=2)
    options = ("--allow-nqn-alone", *(() if IS_CONTROL else ("--allow-multiple-addresses",)))
    host = NvmeInitiator(cluster, "db1", cluster.create_volume("records", "4M"),
                         host_options=options)
    source, destination = (get_subsystem(cluster, f"pair{index}-a-pool0") for index in (0, 1))
    namespace_id = get_namespace_id(cluster, "records")
    paths = [connect_and_scan(address, source["nqn"], host.nqn, host_identifier=b"first")
             for address in source["addresses"]]
    assert paths[0].write_sector(namespace_id, b"1") == SUCCESS
    cluster.run("volume", "move", "records", "--to", "pair1-a-pool0", "--no-wait")
    wait_for_awaited_host(cluster, "db1")
    new_paths = {}
    deadline = time.monotonic() + MOVE_TIMEOUT_SECONDS
    while list_moves(cluster) and time.monotonic() < deadline:
        paths[0].write_sector(namespace_id, b"2")
        for address in sorted(set(destination["addresses"]) - set(new_paths)):
            try:
                new_paths[address] = scan_namespaces(
                    NvmePath(address, source["nqn"], host.nqn, host_identifier=b"second"))
            except ConnectionError:
                pass
        time.sleep(1)
    moves = list_moves(cluster)
    return bool(moves), (f"the destination accepts {len(new_paths)} paths of the writer; "
                         f"moves wait for {[move['awaited_hosts'] for move in moves]}")


if __name__ == "__main__":
    run_scenario(run_case)

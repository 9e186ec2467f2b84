# Extended: the cutover waits 15 s in real time.
"""A move waits without a bound, because its destination refuses the only machine of an NVMe host.

Promise: a move ends once every host has a path to the destination, which `pairstore connect` or
`nvme connect-all` adds.

Trigger: no fault. A machine writes a volume and is replaced. The replacement has the NQN, and its
own address and Host Identifier. The source admits it, and it only reads that volume. So the claim
still names the former machine. The volume then moves.

Effect: both controllers of the destination refuse each Connect with Controller Busy, and record no
event. The move waits for the host for ever, so `pair drain` does too.

Cause: match_writer() (src/frontend/incoming_writers.cc) takes every writer of the image for a
running machine, although the source has admitted another one since. create_association() and
RequestRouter::add_move_paths() then treat the replacement as a clone.

--orderly lets the former machine run `nvme disconnect`.
--during-move replaces the machine while the move waits for the host.
--write lets the replacement write before the move, which avoids the bug.
--control uses one machine throughout.
"""

import sys
import time

from harness.moved_namespace import connect_and_scan, get_subsystem, scan_namespaces
from harness.moves import list_moves, wait_for_awaited_host
from harness.nvme_initiator import SUCCESS, NvmeInitiator, NvmePath, get_namespace_id
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

FORMER_MACHINE = {"host_identifier": b"former", "source_host": "127.0.1.10"}
NEW_MACHINE = {"host_identifier": b"new", "source_host": "127.0.1.20"}
MOVE_TIMEOUT_SECONDS = 40
IS_REPLACED_DURING_MOVE = "--during-move" in sys.argv


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pair_count=2)
    host = NvmeInitiator(cluster, "db1", cluster.create_volume("records", "4M"))
    source, destination = (get_subsystem(cluster, f"pair{index}-a-pool0") for index in (0, 1))
    namespace_id = get_namespace_id(cluster, "records")

    def connect_source(machine):
        return [connect_and_scan(address, source["nqn"], host.nqn, **machine)
                for address in source["addresses"]]

    def start_move():
        cluster.run("volume", "move", "records", "--to", "pair1-a-pool0", "--no-wait")
        wait_for_awaited_host(cluster, "db1")

    paths = connect_source(NEW_MACHINE if IS_CONTROL else FORMER_MACHINE)
    assert paths[0].write_sector(namespace_id, b"1") == SUCCESS
    if IS_REPLACED_DURING_MOVE:
        start_move()
    for path in paths:
        path.disconnect() if "--orderly" in sys.argv else path.drop_connections()
    paths = connect_source(NEW_MACHINE)
    assert paths[0].read_sector(namespace_id).data == b"1" * 512
    if "--write" in sys.argv:
        while paths[0].write_sector(namespace_id, b"1") != SUCCESS:
            time.sleep(1)

    if not IS_REPLACED_DURING_MOVE:
        start_move()
    new_paths = {}
    deadline = time.monotonic() + MOVE_TIMEOUT_SECONDS
    while list_moves(cluster) and time.monotonic() < deadline:
        paths[0].read_sector(namespace_id)
        for address in set(destination["addresses"]) - set(new_paths):
            try:
                new_paths[address] = scan_namespaces(
                    NvmePath(address, source["nqn"], host.nqn, **NEW_MACHINE))
            except ConnectionError:
                pass
        time.sleep(1)
    moves = list_moves(cluster)
    return bool(moves), (f"the destination accepts {len(new_paths)} paths of the only machine; "
                         f"moves wait for {[move['awaited_hosts'] for move in moves]}")


if __name__ == "__main__":
    run_scenario(run_case)

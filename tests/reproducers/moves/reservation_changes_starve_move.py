# Known issue: shows in every run.
"""A move never ends while a host keeps repeating the registration of its reservation key.

Trigger: an NVMe host registers its key again every 3 s, as the nodes of a Windows failover cluster
do. The destination pool is busy: another volume's writes saturate its shelves, which write 8 MiB/s.

Effect: the move of a volume of 4 MiB stays in the state `copying`, and names no cause.

Cause: the reservation is part of the items that a round compares
(ExportTracker::has_unchanged_volumes, src/pool/moves/export_tracker.cc:249), so each change ends
the round. The next one needs a checkpoint of each pool before it can hold writes
(Cutover::prepare_pools, src/manager/moves/cutover.cc:70). No hold delays reservation commands.

--control reads a sector instead of each registration.
"""

import os
import struct
import threading
import time

from harness.gateway import Gateway
from harness.moves import list_moves
from harness.nvme_initiator import (RESERVATION_REGISTER, SUCCESS, NvmeInitiator, NvmePath,
                                    get_namespace_id)
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

ANA_LOG_PAGE = 0x0C
REPLACE_ACTION = 2
PERIOD_SECONDS = 3
MOVE_TIMEOUT_SECONDS = 90
MIB = 1 << 20


def write_until_failure(handle):
    try:
        while True:
            for offset in range(0, 64 * MIB, MIB):
                handle.pwrite(os.urandom(MIB), offset)
    except Exception:
        pass  # The gateway has stopped.


def connect_destination(cluster, host, paths):
    """Add the missing paths, once the destination serves the subsystem."""
    subsystems = {entry["pool"]: entry for entry in cluster.run_json("nvme", "list")["subsystems"]}
    for address in set(subsystems["pair1-a-pool0"]["addresses"]) - set(paths):
        try:
            path = NvmePath(address, subsystems["pair0-a-pool0"]["nqn"], host.nqn)
        except (AssertionError, ConnectionError):
            continue
        path.read_log_page(ANA_LOG_PAGE, 4096)
        path.identify_namespace(path.list_namespace_ids()[0])
        paths[address] = path


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pair_count=2, journal_size="64M")
    host = NvmeInitiator(cluster, "db1", cluster.create_volume("data", "4M"))
    namespace_id = get_namespace_id(cluster, "data")
    paths = {name: host.connect_path(name) for name in ("pair0-a", "pair0-b")}
    path = paths["pair0-a"]
    assert path.register_reservation_key(namespace_id, 1) == SUCCESS
    cluster.run_dev("throttle", *(f"pair1-shelf{index}" for index in range(3)), "--rate", "8M")
    cluster.create_volume("neighbour", "64M", "pair1-a")
    handle = stack.enter_context(Gateway(cluster, ["neighbour"])).connect("neighbour")
    threading.Thread(target=write_until_failure, args=(handle,), daemon=True).start()
    time.sleep(3)

    cluster.run("volume", "move", "data", "--to", "pair1-a", "--no-wait")
    start_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - start_time) < MOVE_TIMEOUT_SECONDS:
        if IS_CONTROL:
            status = path.read_sector(namespace_id).status
        else:
            status = path.wait_for_response(path.io_queue.submit_command(
                RESERVATION_REGISTER, namespace_id, (REPLACE_ACTION,),
                struct.pack("<QQ", 1, 1))).status
        if status != SUCCESS:
            return False, f"the source answered {status:#x} after {elapsed_seconds:.0f} s"
        connect_destination(cluster, host, paths)
        time.sleep(max(0, start_time + elapsed_seconds + PERIOD_SECONDS - time.monotonic()))
    return True, (f"after {MOVE_TIMEOUT_SECONDS} s, with {len(paths)} paths, the moves are "
                  f"{[(move['state'], move['awaited_hosts']) for move in list_moves(cluster)]}")


if __name__ == "__main__":
    run_scenario(run_case)

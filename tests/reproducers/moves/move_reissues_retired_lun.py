# Extended: it retires 16,383 LUNs.
"""A move of two volumes reissues a retired LUN, and a stale device then writes a moved volume.

Trigger: no fault. Host db1 stays logged in to a pool, and loses the volume 'former' at LUN 0.
Further mappings begin and end, as the nightly snapshots of a backup host do, until one LUN is left.
For speed, the script uses those of cancelled moves. Two volumes of db1 then move into that pool
with one command.

Effect: one of them gets LUN 0. The write that the session sends to the device of 'former' lands in
that volume.

--control moves the volumes with two commands. The second is refused.
"""

import time

from harness.iscsi_initiator import GOOD, create_iscsi_host
from harness.moves import list_moves, wait_for_awaited_host
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import SECTOR_SIZE
from harness.waiting import wait_until

LUN_COUNT = 16384
BATCH_SIZE = 256
MOVING_VOLUMES = ("data", "log")
STALE_DATA = b"s" * SECTOR_SIZE


def retire_luns(cluster, host, lun_count):
    """Retire LUNs in the pool of pair0-a. Each move waits for the host, which never scans."""
    names = [f"filler{index}" for index in range(BATCH_SIZE)]
    for name in names:
        cluster.run("volume", "map", cluster.create_volume(name, "4K", "pair0-b"), host.name)
    host.find_lun(names[0])
    source_sessions = [host.log_in(0), host.log_in(1)]
    for retired_count in range(0, lun_count, BATCH_SIZE):
        cluster.run("volume", "move", *names[:lun_count - retired_count], "--to", "pair0-a",
                    "--no-wait")
        wait_for_awaited_host(cluster, host.name)
        cluster.run("move", "cancel", names[0])
        wait_until(lambda: not list_moves(cluster), "the move ends")
        if retired_count % 2048 == 0:
            print(f"{retired_count + BATCH_SIZE} LUNs are retired")
    for session in source_sessions:
        session.log_out()
    time.sleep(3)  # Until the source has recorded both logouts.


def run_case():
    with start_manual_cluster(settings={"journal.sync": "false"}) as cluster:
        host = create_iscsi_host(cluster, "db1")
        for name in MOVING_VOLUMES:
            cluster.run("volume", "map", cluster.create_volume(name, "4M", "pair0-b"), "db1")
        cluster.run("volume", "map", cluster.create_volume("former", "4M"), "db1")
        former_lun = host.find_lun("former")
        sessions = [host.log_in(0), host.log_in(1)]
        assert sessions[0].write(former_lun, 0, b"f" * SECTOR_SIZE).status == GOOD
        cluster.run("volume", "unmap", "former", "db1")
        retire_luns(cluster, host, LUN_COUNT - 2)

        for names in [[name] for name in MOVING_VOLUMES] if IS_CONTROL else [MOVING_VOLUMES]:
            result = cluster.run("volume", "move", *names, "--to", "pair0-a", expected_status=None)
            print(f"the move of {names} exited with {result.returncode}: {result.stderr[-250:]}")
        assert not any(session.is_closed for session in sessions), "a session has ended"
        luns = {name: host.find_lun(name) for name in MOVING_VOLUMES
                if cluster.run_json("volume", "show", name)["pool"] == "pair0-a-pool0"}
        response = sessions[0].write(former_lun, 0, STALE_DATA)
        damaged_names = [name for name, lun in luns.items()
                         if sessions[0].read(lun, 0).data == STALE_DATA]
        has_retired_lun = min(luns.values(), default=LUN_COUNT) < LUN_COUNT - 1
        return has_retired_lun or bool(damaged_names), (
            f"'former' had LUN {former_lun}, and the moved volumes have {luns}; the stale write "
            f"got {response}, and is in {damaged_names}")


if __name__ == "__main__":
    run_script(run_case)

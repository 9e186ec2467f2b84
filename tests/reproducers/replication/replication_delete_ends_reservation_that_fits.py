# Known issue: shows in every run.
"""A replica that returns to service keeps its reservation if the pool has the space for it.

Trigger: a reserved replica of 80 MiB is the only volume of a pool of 128 MiB. It is fully written
and checkpointed. `replication delete` returns it to service, and deletes its snapshots.
Effect: the reservation ends, although it needs no further space. The command does not say so, and
`volume reserve` grants it again.
Cause: SpaceAccount::end_excess_reservations() (src/pool/space/space_account.cc) decides at the
command. The store then still shares the blocks with the snapshots that this command deletes, so the
volume's promise counts with its whole size.
--control uses a replica of 60 MiB, which fits twice.
"""

import os
import time

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.script_sites import (list_snapshots, list_volumes, start_replication, start_site,
                                  try_command, write_volume)
from harness.sites import connect_sites, wait_for_update
from harness.units import MIB

VOLUME_SIZE = (60 if IS_CONTROL else 80) * MIB


def run_case(stack, directory):
    east = start_site(stack, directory, pool_size="256M")
    west = enter_cluster(stack, directory, "--base-port", 8600, pool_size="128M",
                         settings=STALL_TOLERANT_SETTINGS)
    connect_sites(east, "east", west, "west")
    east.create_volume("data", VOLUME_SIZE)
    start_replication(east, west, "data")
    west.run("volume", "reserve", "data")
    write_volume(east, "data", os.urandom(VOLUME_SIZE))
    wait_for_update(west, "records")
    west.wait_for_checkpoint()
    east.run("replication", "delete", "records")
    try_command(west, "replication", "delete", "records")
    time.sleep(3)
    print(f"snapshots: {list_snapshots(west, 'data')}; used: {west.get_pool()['used_bytes']}")
    if list_volumes(west)[0]["reserved"]:
        return False, "the volume is still reserved"
    is_granted = try_command(west, "volume", "reserve", "data")
    return is_granted, f"the reservation has ended; `volume reserve` grants it: {is_granted}"


if __name__ == "__main__":
    run_scenario(run_case)

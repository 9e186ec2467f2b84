# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""While a replicated volume moves, its pool refuses writes instead of deleting recovery points.

Promise: REP6 (the source gives up its points rather than refuse a host's write), MOV4 (a move needs
no space in the source) and B1.

Trigger: a replicated volume moves out of a well-filled pool, as `balance` makes it do, and its host
overwrites allocated blocks meanwhile. No fault is needed.

Effect: the overwrites fail with ENOSPC, although only a recovery point holds the space. The same
writes succeed without the move, and also during the move of a volume that is not replicated
(--unreplicated).

Cause: can_release_points() is false while any volume of the replication moves
(src/pool/replicas/replication_view.cc), and ReplicationTable::apply_command() would refuse
release_points then (src/pool/replicas/replication_table.cc).

--control leaves out the move.
"""

import os
import sys

import nbd

from harness.gateway import Gateway
from harness.moves import list_moves
from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import start_sites, write_volume
from harness.units import MIB
from harness.waiting import wait_until

VOLUME_SIZE = 52 * MIB


def run_case(stack, directory):
    east, west = start_sites(stack, directory, pool_size="64M")
    write_volume(east, east.create_volume("data", VOLUME_SIZE), os.urandom(VOLUME_SIZE))
    if "--unreplicated" not in sys.argv:
        east.run("replication", "create", "records", "--volume", "data", "--to", "west",
                 "--every", "1h")
        wait_until(lambda: east.run_json("replication", "list")["replications"][0]["state"]
                   == "sending", "the first copy is complete")
    with Gateway(east, ["data"]) as gateway:
        handle = gateway.connect("data")
        if not IS_CONTROL:
            east.run("volume", "move", "data", "--to", "pair0-b", "--max-bandwidth", "2M",
                     "--no-wait")
            wait_until(lambda: int(list_moves(east)[0]["copied_bytes"]), "the move copies")
        for offset in range(0, 24 * MIB, MIB):
            try:
                handle.pwrite(os.urandom(MIB), offset)
            except nbd.Error as error:
                print(east.run("snapshot", "list").stdout + east.run("move", "list").stdout)
                return True, f"the overwrite at {offset // MIB} MiB failed: {error}"
    return False, "all overwrites succeeded"


run_scenario(run_case)

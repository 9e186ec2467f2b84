# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""A mapped host can read a replica while it moves.

Promise: REP1 (hosts can neither read nor write a replica).

Trigger: `volume move` of a replica that is mapped to a host, as docs/replication.md allows.

Effect: the host attaches the replica and reads it. A host that caches those blocks, as a kernel
does when it probes a device, holds outdated data after the following updates and the promotion.

Cause: ReplicationTable::check_readable() admits every reader during a move, not only the move's
copier (src/pool/replicas/replication_table.cc).

--control leaves out the move.
"""

import os

import nbd

from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import read_volume, start_sites, write_volume
from harness.sites import wait_for_update
from harness.units import MIB


def run_case(stack, directory):
    east, west = start_sites(stack, directory)
    data = os.urandom(8 * MIB)
    write_volume(east, east.create_volume("data", "8M"), data)
    east.run("replication", "create", "records", "--volume", "data", "--to", "west",
             "--every", "1s")
    wait_for_update(west, "records")
    host = register_host(west, "db1", "data")
    if not IS_CONTROL:
        is_first_pool = west.run_json("volume", "show", "data")["pool"] == "pair0-a-pool0"
        west.run("volume", "move", "data", "--to", "pair0-b" if is_first_pool else "pair0-a",
                 "--max-bandwidth", "200K", "--no-wait")
    try:
        contents = read_volume(host, "data", MIB)
    except (AssertionError, nbd.Error) as error:
        return False, f"the host was refused: {str(error).strip()}"
    return contents == data[:MIB], "the host has read the replica"


run_scenario(run_case)

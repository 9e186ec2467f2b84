"""While any volume of the cluster is being copied, no host can leave or join a host group.

Trigger: `host leave-group` during the move of an unrelated volume.
Effect: It fails with "is in the cutover of a move" for the whole copy.
--control omits the move.
"""

import os
import time

from harness.hosts import register_host
from harness.moves import list_moves
from harness.reproducer import IS_CONTROL, SetupError, run_scenario
from harness.script_sites import list_volumes, start_site, try_command, write_volume
from harness.units import MIB
from harness.waiting import poll_until, wait_until


def run_case(stack, directory):
    cluster = start_site(stack, directory)
    for name in ("records", "scans"):
        cluster.create_volume(name, "32M")
    write_volume(cluster, "scans", os.urandom(32 * MIB))
    register_host(cluster, "db1")
    cluster.run("host", "set-group", "db1", "pharmacy")
    cluster.run("volume", "map", "records", "pharmacy", "--host-group")
    if not IS_CONTROL:
        cluster.run("volume", "move", "scans", "--to", "pair0-b", "--max-bandwidth", "200K",
                    "--no-wait")
        wait_until(lambda: int(list_moves(cluster)[0]["copied_bytes"]), "the move copies")
    start_time = time.monotonic()
    if poll_until(lambda: try_command(cluster, "host", "leave-group", "db1"), 20, 5):
        return False, "the host has left its group"
    states = [move["state"] for move in list_moves(cluster)]
    if states != ["copying"]:
        raise SetupError(f"the move's state is {states}, expected copying")
    names = [volume["name"] for volume in list_volumes(cluster, "--host", "db1")]
    return True, (f"`host leave-group` failed for {time.monotonic() - start_time:.0f} s, "
                  f"and the host still has {names}")


run_scenario(run_case)

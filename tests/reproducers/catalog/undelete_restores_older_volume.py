"""`volume undelete` and `volume purge` act on another deleted volume than the one that they name.

Trigger: a volume leaves a replication and joins it again. The destination deletes its former copy,
as the source's message says. After a promotion, the new copy is written, and is deleted by mistake
within a day.
Effect: `volume undelete` succeeds and prints "this is the last of 2 deleted volumes", but returns
the former copy, without any later write. `--uuid` cannot select the other, because both have one
UUID.
With --purge, the former copy was renamed before its deletion. `volume purge` of that name then
destroys the production volume instead, which cannot be undeleted any more.
--control purges the former copy at once.
"""

import sys

from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import (delete_replication, read_volume, start_replication, start_sites,
                                  try_command, write_volume)
from harness.sites import get_replication, wait_for_update
from harness.waiting import poll_until, wait_until

USES_PURGE = "--purge" in sys.argv


def run_case(stack, directory):
    east, west = start_sites(stack, directory)
    for name in ("data", "log"):
        east.create_volume(name, "4M")
    write_volume(east, "log", b"1" * 4096)
    start_replication(east, west, "data", "log")
    east.run("replication", "remove", "records", "--volume", "log")
    wait_until(lambda: get_replication(west, "records")["volumes"] == ["data"])
    former_name = "old-log" if USES_PURGE else "log"
    if USES_PURGE:
        west.run("volume", "rename", "log", former_name)
    west.run("volume", "delete", former_name, *(["--purge"] if IS_CONTROL else []))
    east.run("replication", "add", "records", "--volume", "log")
    if not poll_until(lambda: "log" in get_replication(west, "records")["volumes"], 15):
        return False, "the second copy is refused"
    wait_for_update(west, "records")
    west.run("replication", "promote", "records")
    delete_replication(east, west)
    write_volume(west, "log", b"2" * 4096)
    west.run("volume", "delete", "log")
    try_command(west, "volume", "list", "--deleted")
    if USES_PURGE:
        try_command(west, "volume", "purge", former_name)
    if not try_command(west, "volume", "undelete", "log"):
        remaining = west.run_json("volume", "list", "--deleted")["volumes"]
        names = [volume["name"] for volume in remaining]
        return "log" not in names, f"the undeletion is refused, and the deleted volumes are {names}"
    contents = read_volume(west, "log", 4096)
    return contents != b"2" * 4096, f"the undeleted volume has {contents[:4]}, expected b'2222'"


run_scenario(run_case)

# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""The source lists a recovery point for a volume of which the destination has nothing.

Promise: REP1 (a replica is always one recovery point of all its volumes), and the first copy's "no
recovery point yet" of docs/replication.md.

Trigger: `replication remove` of one volume and `replication add` of another, which holds data.

Effect: for a whole interval, nothing is sent. The source lists the new volume under the state
`sending`, with a recovery point that is later than all its writes, and is not late. After the loss
of the source, the destination has no such volume. After `replication add` alone, the same is listed
for the duration of that volume's first copy.

Cause: the source reports the remote's newest point whichever volumes it has
(src/replication/replication_sender.cc), and starts an update early only if the remote has fewer
volumes, without comparing their names (replication_sender.cc).

--control leaves out `replication remove`, and the first copy then ends at once.
"""

import time

from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import start_sites, write_volume
from harness.sites import get_replication, parse_time
from harness.units import MIB
from harness.waiting import wait_until


def run_case(stack, directory):
    east, west = start_sites(stack, directory)
    for name in ("data", "old-log", "new-log"):
        write_volume(east, east.create_volume(name, "4M"), b"1" * MIB)
    write_time = time.time()
    east.run("replication", "create", "records", "--volume", "data", "--volume", "old-log",
             "--to", "west", "--every", "1h")
    wait_until(lambda: get_replication(west, "records").get("recovery_point"), "the first copy")
    if not IS_CONTROL:
        east.run("replication", "remove", "records", "--volume", "old-log")
    east.run("replication", "add", "records", "--volume", "new-log")
    time.sleep(15)
    print(east.run("replication", "list").stdout)
    entry = get_replication(east, "records")
    is_reported = ("new-log" in entry["volumes"] and entry["state"] == "sending"
                   and parse_time(entry["recovery_point"]) > write_time)
    east.stop()
    print(west.run("replication", "promote", "records").stdout)
    names = [volume["name"] for volume in west.run_json("volume", "list")["volumes"]]
    return is_reported and "new-log" not in names, f"the promoted site has the volumes {names}"


run_scenario(run_case)

# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""The source can take a volume out of the destination's locked schedule, without any report.

Promise: REP3 (a remote's credential changes only replicas' contents; docs/replication.md: "groups,
schedules and snapshots belong to each site", "Keep history at the destination") and PRO7, PRO9.

Trigger: the source replaces a replicated volume by another of that name, as when it recovers the
volume from a snapshot: `replication remove`, `volume delete`, `volume clone`, `replication add`.

Effect: at the destination, the volume leaves its schedule. Later runs snapshot only the other
volumes, and `schedule list` reports them as complete. Neither `status` nor an event names the
schedule.

Cause: ReplicationTable::remove_replaced_volume() deletes the replica with its schedules, group and
mappings, and publish_image() creates the new one without them
(src/pool/replicas/replica_updates.cc).

--control restores the snapshot into the volume instead.
"""

import time

from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import start_sites, write_volume
from harness.sites import get_replication, parse_time
from harness.units import MIB
from harness.waiting import wait_until

VOLUME_OPTIONS = ("--volume", "data", "--volume", "log")


def run_case(stack, directory):
    east, west = start_sites(stack, directory)
    for name in ("data", "log"):
        write_volume(east, east.create_volume(name, "4M"), b"1" * MIB)
    east.run("snapshot", "create", "good", "--volume", "data")
    east.run("replication", "create", "records", *VOLUME_OPTIONS, "--to", "west", "--every", "8s")
    wait_until(lambda: get_replication(west, "records").get("recovery_point"), "the first copy")
    west.run("schedule", "create", "history", *VOLUME_OPTIONS, "--every", "2s", "--keep", 100,
             "--lock", "1h")
    if IS_CONTROL:
        east.run("snapshot", "restore", "data@good", "--yes")
    else:
        east.run("replication", "remove", "records", "--volume", "data")
        east.run("volume", "delete", "data")
        east.run("volume", "clone", "data", "--from", "data@good")
        east.run("replication", "add", "records", "--volume", "data")
    change_time = time.time()
    wait_until(lambda: parse_time(get_replication(west, "records")["recovery_point"]) > change_time,
               "the replica is updated")
    time.sleep(5)
    print(west.run("replication", "list").stdout + west.run("schedule", "list").stdout)
    [schedule] = west.run_json("schedule", "list")["schedules"]
    is_reported = "history" in west.run("status").stdout + west.run(
        "events", "--type", "replication", "--type", "protection").stdout
    return "data" not in schedule["volumes"] and not is_reported, (
        f"the schedule has the volumes {schedule['volumes']}; status or events name it: "
        f"{is_reported}")


run_scenario(run_case)

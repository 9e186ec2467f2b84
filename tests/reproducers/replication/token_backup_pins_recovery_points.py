# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""Each recovery point that a token has once attached stays forever, and holds its blocks.

Promise: docs/replication.md (the source keeps about three points, and deletes them rather than
refuse a write); docs/tokens.md (a token's mappings do not keep a snapshot from being pruned, said
of schedules).
Trigger: a backup job with a token of the role `backup` copies the replica's newest recovery point
with examples/back_up_snapshot.sh. It exits in order. The source's host goes on overwriting the
volume.
Effect: the replication never deletes that point, and `snapshot delete` refuses it with "which
deletes it after a later update". After a few backups the destination's pool is full and the updates
stop.
Cause: src/pool/replicas/replication_view.cc counts any mapping as a reason to retain a point,
including the permanent one of the host `token.NAME`. ScheduleRunner::is_retained() excludes those.
--control runs the backups with the cluster secret.
"""

import os
import subprocess
import time

from harness.backup import back_up_snapshot
from harness.reproducer import IS_CONTROL, SetupError, run_scenario
from harness.script_sites import start_sites, write_volume
from harness.sites import get_replication, parse_time
from harness.tokens import create_operator
from harness.units import MIB
from harness.waiting import poll_until

SIZE = 24 * MIB
BACKUP_COUNT = 6


def has_new_point(cluster, timeout):
    start_time = time.time()

    def is_current():
        point = get_replication(cluster, "records").get("recovery_point")
        return point is not None and parse_time(point) > start_time

    return poll_until(is_current, timeout)


def list_snapshot_names(cluster):
    return [f"{entry['volume']}@{entry['name']}"
            for entry in cluster.run_json("snapshot", "list")["snapshots"]]


def run_case(stack, directory):
    east, west = start_sites(stack, directory, pool_size="128M")
    output_directory = directory / "images"
    output_directory.mkdir()
    backup_user = west if IS_CONTROL else create_operator(west, "nightly", "backup")
    east.create_volume("data", SIZE)
    east.run("replication", "create", "records", "--volume", "data", "--to", "west",
             "--every", "4s")
    copied_points = []
    for index in range(BACKUP_COUNT):
        write_volume(east, "data", os.urandom(SIZE))
        if not has_new_point(west, 30):
            print(f"after {index} backups: {get_replication(east, 'records')['reason']}")
            break
        point = max(list_snapshot_names(west), key=lambda name: int(name.split(".")[1]))
        try:
            back_up_snapshot(backup_user, point, output_directory)
            copied_points.append(point)
        except subprocess.CalledProcessError as error:
            print(f"the backup of {point} failed: {error}")
    if not copied_points:
        raise SetupError("no backup has succeeded")
    is_updating = has_new_point(west, 10) and has_new_point(west, 10)
    remaining_points = sorted(set(copied_points) & set(list_snapshot_names(west)))
    for point in remaining_points[:1]:
        print(west.run("snapshot", "delete", point, expected_status=None).stderr.strip())
    return bool(remaining_points) or not is_updating, (
        f"{len(remaining_points)} of {len(copied_points)} copied points remain, and the "
        f"replication {'is updating' if is_updating else 'has stopped'}")


run_scenario(run_case)

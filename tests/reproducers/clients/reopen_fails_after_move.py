"""open_volume() gives a usable Volume after a move, in a process that was never fenced.

A library process of a host with a read-only mapping has read a volume. The volume is unmapped,
moved and mapped again. The process opens it again, which succeeds, and every read fails.
--restore keeps the mapping, and restores a snapshot directly after the move.
--lost-source keeps the mapping, and stops the source's pair directly after the move.
--control leaves the first open out.
"""

import select
import sys
import time

from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess

IS_RESTORE = "--restore" in sys.argv
IS_LOST_SOURCE = "--lost-source" in sys.argv


def execute_command(process, command):
    process.stdin.write(command + "\n")
    if not select.select([process.stdout], [], [], 25)[0]:
        return "no answer in 25 s"
    return process.stdout.readline().strip()


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, "--pairs", "2", pool_size="128M")
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    LibraryProcess(stack, directory, cluster).open_and_write("records", "1").close()
    cluster.run("snapshot", "create", "records@first")
    host = register_host(cluster, "reports")
    cluster.run("volume", "map", "records", "reports", "--read-only")
    reader = LibraryProcess(stack, directory, host)
    if not IS_CONTROL:
        assert reader.execute_command("open", "records") == "ok"
        assert reader.execute_command("read") == "1"
    if not IS_RESTORE and not IS_LOST_SOURCE:
        cluster.run("volume", "unmap", "records", "reports")
    cluster.run("volume", "move", "records", "--to", "pair1-a")
    if IS_RESTORE:
        cluster.run("snapshot", "restore", "records@first", "--yes")
    elif IS_LOST_SOURCE:
        cluster.run_dev("kill", "pair0-a", "pair0-b")
    else:
        cluster.run("volume", "map", "records", "reports", "--read-only")
    time.sleep(7)
    replies = [execute_command(reader.process, command) for command in ("open records", "read -")]
    return replies != ["ok", "1"], f"open and read got {replies}"


run_scenario(run_case)

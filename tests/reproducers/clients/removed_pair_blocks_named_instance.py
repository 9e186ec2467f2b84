# Known issue: shows in every run.
"""A library process with an instance_name can open volumes after a pair's orderly removal.

The process has followed its volume out of pair0, which is then drained, removed and stopped. It
opens a second volume in a pool that an earlier run of the instance has used. Every attempt fails
with kTimeout, because the process waits for the removed pool to confirm its session.
--control leaves the removed pair running.
"""

from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, "--pairs", 2, pool_size="128M")
    cluster.create_volume("records", "4M", "pair0-a")
    cluster.create_volume("archive", "4M", "pair1-b")
    host = register_host(cluster, "db1", "records", "archive")
    LibraryProcess(stack, directory, host, "db").open_and_write("archive", "A").close()
    library = LibraryProcess(stack, directory, host, "db").open_and_write("records", "A")
    cluster.run("volume", "move", "records", "--to", "pair1-a")
    assert library.execute_command("write", "B") == "ok"
    cluster.run("pair", "drain", "pair0")
    cluster.run("pair", "remove", "pair0")
    if not IS_CONTROL:
        cluster.run_dev("kill", "pair0-a-watchdog", "pair0-b-watchdog", "pair0-a", "pair0-b")
    assert library.execute_command("write", "C") == "ok"
    result = library.execute_command("open", "archive")
    return result != "ok", f"open_volume: {result}"


run_scenario(run_case)

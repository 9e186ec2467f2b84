# Known issue: shows in every run.
"""A library process with an instance_name can open volumes after a pair's orderly removal.

The process has used a scratch volume in pair0, and has closed it. The volume is deleted, and pair0
is drained, removed and stopped. open_volume in a pool that an earlier run of the instance has used
fails with kTimeout, because the deleted volume still counts as one in the removed pool.
--control moves the scratch volume to pair1 instead.
"""

from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, "--pairs", 2, pool_size="128M")
    cluster.create_volume("scratch", "4M", "pair0-a")
    cluster.create_volume("records", "4M", "pair1-a")
    cluster.create_volume("archive", "4M", "pair1-b")
    host = register_host(cluster, "db1", "scratch", "records", "archive")
    LibraryProcess(stack, directory, host, "db").open_and_write("archive", "A").close()
    library = LibraryProcess(stack, directory, host, "db").open_and_write("scratch", "A")
    library.open_and_write("records", "A")  # Destroys the Volume of `scratch`.
    if IS_CONTROL:
        cluster.run("volume", "move", "scratch", "--to", "pair1-a")
    else:
        cluster.run("volume", "delete", "scratch", "--force")
    cluster.run("pair", "drain", "pair0")
    cluster.run("pair", "remove", "pair0")
    cluster.run_dev("kill", "pair0-a-watchdog", "pair0-b-watchdog", "pair0-a", "pair0-b")
    result = library.execute_command("open", "archive")
    return result != "ok", f"open_volume: {result}"


run_scenario(run_case)

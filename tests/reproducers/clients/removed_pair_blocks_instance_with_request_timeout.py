# Known issue: shows in every run.
"""A library process with a request_timeout can open volumes after a pair's orderly removal.

As removed_pair_blocks_named_instance.py, with a request_timeout of 2 s. The session query to the
removed pool times out, which counts as unanswered, so open_volume fails with kTimeout.
--control leaves the removed pair running.
"""

from harness.client_processes import build_program
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import SOURCE, LibraryProcess

NAME_OPTION = ".instance_name = arguments[2]"
TIMEOUT_OPTION = ", .request_timeout = std::chrono::seconds(2)"


def run_case(stack, directory):
    assert NAME_OPTION in SOURCE
    build_program(directory, SOURCE.replace(NAME_OPTION, NAME_OPTION + TIMEOUT_OPTION))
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

"""No write of a fenced process applies again, and a fence survives a move.

A library process of db1 is fenced by `volume claim`. db2 writes N and exits, and `volume unfence`
admits db1's new processes. The old process repeats open_volume() and its write after each error,
and is refused. After a move, both succeed.
--control leaves the move out.
"""

from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess, read_first_byte


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    db1 = register_host(cluster, "db1", "records")
    db2 = register_host(cluster, "db2", "records")
    fenced = LibraryProcess(stack, directory, db1).open_and_write("records", "1")
    cluster.run("volume", "claim", "records", "--host", "db2")
    LibraryProcess(stack, directory, db2).open_and_write("records", "N").close()
    cluster.run("volume", "unfence", "records", "db1")

    def reopen_and_write():
        return [fenced.execute_command("open", "records"), fenced.execute_command("write", "O")]

    assert "ok" not in reopen_and_write()
    if not IS_CONTROL:
        cluster.run("volume", "move", "records", "--to", "pair0-b")
    replies = reopen_and_write()
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", f"the fenced process got {replies}, and the block holds {value!r}"


run_scenario(run_case)

"""No write of a fenced process applies again, and a fence survives a move.

A library process of db1 is fenced by `volume claim`, and `volume unfence` admits db1's new
processes. The pair is rolled back with `--accept-data-loss`, which keeps the fence. The volume
moves, and db2 writes N. The old process repeats open_volume() and its write, and both succeed.
--reopen-before-move also lets it try between the rollback and the move.
--unfenced leaves the fence out, and expects both to succeed.
--control leaves the rollback out.
"""

import sys
import time

from harness.hosts import register_host
from harness.moves import roll_back_pair
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess, read_first_byte


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, "--pairs", "2", pool_size="128M",
                            settings={"journal.sync": "false"})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    db1 = register_host(cluster, "db1", "records")
    db2 = register_host(cluster, "db2", "records")
    is_fenced = "--unfenced" not in sys.argv
    fenced = LibraryProcess(stack, directory, db1).open_and_write("records", "1")
    if is_fenced:
        cluster.run("volume", "claim", "records", "--host", "db2")
        LibraryProcess(stack, directory, db2).open_and_write("records", "2").close()
        cluster.run("volume", "unfence", "records", "db1")

    def reopen_and_write():
        return [fenced.execute_command("open", "records"), fenced.execute_command("write", "O")]

    if not is_fenced:
        roll_back_pair(cluster, "pair0")
        cluster.run("volume", "move", "records", "--to", "pair1-a")
        replies = reopen_and_write()
        return replies != ["ok", "ok"], f"the rightful writer got {replies}"
    assert "ok" not in reopen_and_write()
    if not IS_CONTROL:
        time.sleep(3)
        roll_back_pair(cluster, "pair0")
    if "--reopen-before-move" in sys.argv:
        assert "ok" not in reopen_and_write()
    assert read_first_byte(stack, directory, cluster, "records") == "2"
    cluster.run("volume", "move", "records", "--to", "pair1-a")
    LibraryProcess(stack, directory, db2).open_and_write("records", "N").close()
    replies = reopen_and_write()
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", f"the fenced process got {replies}, and the block holds {value!r}"


run_scenario(run_case)

"""`instance_name` fences a running predecessor, and a fence survives a rotation.

A library process is cut off. Its successor, with the same instance_name, writes N and exits.
`host rotate` revokes the credential, and a later `host rotate --overlap` replaces it again. The
predecessor reconnects, reads the new credential from its host file, and writes O.
--control leaves the first rotation out.
--unnamed uses no instance_name. After the rotations, another process of db1 attaches and exits, and
db2 attaches, writes N and exits. With --control, db2 is refused or the predecessor is fenced.
"""

import sys
import time

from harness.hosts import register_host
from harness.packet_filter import set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import (LibraryProcess, isolate_processes, make_isolatable_view,
                                    read_first_byte)

IS_UNNAMED = "--unnamed" in sys.argv


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    db1 = register_host(cluster, "db1", "records")
    db2 = register_host(cluster, "db2", "records")
    name = "" if IS_UNNAMED else "pharmacy-db-1"
    predecessor = LibraryProcess(stack, directory, make_isolatable_view(db1), name)
    predecessor.open_and_write("records", "1")
    isolate_processes()
    successor = LibraryProcess(stack, directory, db1, name).open_and_write("records", "N")
    successor.close()
    for options in [[]] * (not IS_CONTROL) + [["--overlap", "manual"]]:
        db1.host_file.unlink()
        cluster.run("host", "rotate", "db1", "--output", db1.host_file, *options)
    cluster.run("host", "finish-rotation", "db1")
    if IS_UNNAMED:
        LibraryProcess(stack, directory, db1).open_and_write("records", "2").close()
        other = LibraryProcess(stack, directory, db2)
        if (reply := other.execute_command("open", "records")) != "ok":
            return False, f"the isolated process keeps the claim: {reply}"
        other.open_and_write("records", "N").close()
    set_packet_filter()
    time.sleep(3)
    reply = predecessor.execute_command("write", "O")
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", f"the predecessor's write got {reply!r}, and the block holds {value!r}"


run_scenario(run_case)

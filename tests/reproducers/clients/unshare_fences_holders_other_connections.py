# Extended: it needs a gateway with two threads. SingleWriterTest covers the bug.
"""After `volume unshare`, the first to write takes the claim, and only the others are fenced.

Trigger: a library process and a gateway of one machine write a shared volume. The gateway's client
has two connections, which two threads serve. The operator runs `volume unshare`, and the gateway
writes first.
Effect: the gateway is the holder, but the writes of its other connection fail with EPERM, as do
those of new connections that reach that thread, until the gateway restarts.
--control leaves the library process out.
"""

import nbd

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.hosts import register_sharing_host
from harness.library_shell import LibraryShell
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "4M", options=["--shared"])
    host = register_sharing_host(cluster, "db1", "records")
    if not IS_CONTROL:
        library = LibraryShell(stack, directory, host)
        library.require_success("open records default")
        library.require_success("write records library")
    start_gateway(stack, host, "records", directory / "nbd.sock")
    connections = [connect_nbd(directory / "nbd.sock", "records") for _ in range(2)]
    for connection in connections:
        connection.pwrite(make_block("shared"), 0)

    result = cluster.run("volume", "unshare", "records", expected_status=None)
    if result.returncode != 0:
        return False, f"unshare was refused: {result.stderr.strip()}"
    connections[0].pwrite(make_block("first write"), 0)
    print(cluster.run("volume", "show", "records").stdout)
    try:
        connections[1].pwrite(make_block("second connection"), 0)
    except nbd.Error as error:
        return True, f"the holder's second connection got: {error}"
    return False, "both connections of the holder write"


run_scenario(run_case)

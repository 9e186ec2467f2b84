"""No write of a fenced process applies again, however late.

db1's gateway is cut off, and holds a client's write OLD. `volume claim` fences it, and db2
writes NEW and detaches. db1 is deleted and created again with the same host file path, and mapped.
After a later `host rotate --overlap` the gateway reconnects, reads that file, and applies OLD.
--control rotates the credential and maps the volume again, instead of recreating the host.
"""

import nbd

from harness.client_processes import (connect_nbd, describe_block, make_block, start_gateway,
                                      stop_gateway)
from harness.hosts import register_host
from harness.packet_filter import set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import isolate_processes, make_isolatable_view, read_first_byte


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    db1 = register_host(cluster, "db1", "records")
    db2 = register_host(cluster, "db2", "records")
    start_gateway(stack, make_isolatable_view(db1), "records", directory / "db1.sock")
    client = connect_nbd(directory / "db1.sock", "records")
    client.pwrite(make_block("FIRST"), 0)
    isolate_processes()
    cookie = client.aio_pwrite(make_block("OLD"), 0)

    cluster.run("volume", "claim", "records", "--host", "db2")
    successor = start_gateway(stack, db2, "records", directory / "db2.sock")
    other_client = connect_nbd(directory / "db2.sock", "records")
    other_client.pwrite(make_block("NEW"), 0)
    assert describe_block(other_client.pread(4096, 0)) == "NEW"
    other_client.shutdown()
    stop_gateway(successor)

    db1.host_file.unlink()
    if IS_CONTROL:
        cluster.run("host", "rotate", "db1", "--output", db1.host_file)
    else:
        cluster.run("host", "delete", "db1")
        cluster.run("host", "create", "db1", "--output", db1.host_file)
    cluster.run("volume", "map", "records", "db1")
    db1.host_file.unlink()
    cluster.run("host", "rotate", "db1", "--output", db1.host_file, "--overlap", "manual")
    cluster.run("host", "finish-rotation", "db1")
    set_packet_filter()
    results = []
    try:
        while not client.aio_command_completed(cookie):
            client.poll(-1)
        results.append("ok")
    except nbd.Error as error:
        results.append(error.errno)
    if results != ["ok"]:
        # The first write fails with EIO if the gateway has sent it on the closed connection too.
        try:
            client.pwrite(make_block("OLD"), 0)
            results.append("ok")
        except nbd.Error as error:
            results.append(error.errno)
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", (f"the fenced gateway's writes got {results}, and the block that db2 "
                          f"wrote as NEW starts with {value!r}")


run_scenario(run_case)

"""An outage delays a gateway's requests, and fails none.

With session.expiry = 4s, a gateway is cut off for 8 s with one write in flight. The write gets EIO.
--control keeps the default expiry of 1 h.
--late-follower cuts off a read-only gateway on the writer's machine instead. The volume moves, the
writer exits, and db2 attaches. The gateway, which never wrote and was never fenced, can no longer
read. With --control the volume does not move.
"""

import sys
import time

import nbd

from harness.client_processes import connect_nbd, make_block, start_gateway, stop_gateway
from harness.hosts import register_host
from harness.packet_filter import set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ISOLATED_GROUP_ID, isolate_processes, make_isolatable_view


def run_case(stack, directory):
    is_follower = "--late-follower" in sys.argv
    settings = {} if IS_CONTROL or is_follower else {"session.expiry": '"4s"'}
    cluster = enter_cluster(stack, directory, settings=settings)
    cluster.create_volume("records")
    db1 = register_host(cluster, "db1", "records")
    start_gateway(stack, make_isolatable_view(db1), "records", directory / "db1.sock",
                  *["--read-only"] * is_follower)
    client = connect_nbd(directory / "db1.sock", "records")
    if is_follower:
        writer = start_gateway(stack, db1, "records", directory / "writer.sock")
        client.pread(4096, 0)
        isolate_processes()
        if not IS_CONTROL:
            cluster.run("volume", "move", "records", "--to", "pair0-b")
        connect_nbd(directory / "writer.sock", "records").pwrite(make_block("db1"), 0)
        stop_gateway(writer)
        start_gateway(stack, register_host(cluster, "db2", "records"), "records",
                      directory / "db2.sock")
        cookie = client.aio_pread(nbd.Buffer(4096), 0)
    else:
        client.pwrite(make_block("1"), 0)
        set_packet_filter(f"meta skgid {ISOLATED_GROUP_ID} drop")
        cookie = client.aio_pwrite(make_block("2"), 0)
        time.sleep(8)
    set_packet_filter()
    try:
        while not client.aio_command_completed(cookie):
            client.poll(-1)
    except nbd.Error as error:
        return True, f"the request failed with {error.errno}"
    return False, "the request succeeded"


run_scenario(run_case)

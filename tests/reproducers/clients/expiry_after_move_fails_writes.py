"""A host that is cut off for longer than session.expiry gets a new session, in which its unanswered
writes complete.

A gateway is cut off with one write in flight. Its volume moves, and its session then expires. The
source keeps no results, because the session no longer has a volume there, so the write gets EIO.
--control leaves the move out.
"""

import time

import nbd

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.hosts import register_host
from harness.packet_filter import set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ISOLATED_GROUP_ID, make_isolatable_view

EXPIRY_SECONDS = 6


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings={"session.expiry": f'"{EXPIRY_SECONDS}s"'})
    cluster.create_volume("records", "4M")
    db1 = register_host(cluster, "db1", "records")
    start_gateway(stack, make_isolatable_view(db1), "records", directory / "db1.sock")
    client = connect_nbd(directory / "db1.sock", "records")
    client.pwrite(make_block("1"), 0)
    set_packet_filter(f"meta skgid {ISOLATED_GROUP_ID} drop")
    cookie = client.aio_pwrite(make_block("2"), 0)
    if not IS_CONTROL:
        cluster.run("volume", "move", "records", "--to", "pair0-b")
    time.sleep(2 * EXPIRY_SECONDS + 2)  # No command reports the expiry.
    set_packet_filter()
    try:
        while not client.aio_command_completed(cookie):
            client.poll(-1)
    except nbd.Error as error:
        return True, f"the write failed with {error.errno}"
    return False, "the write succeeded"


run_scenario(run_case)

# Extended: it measures a pause in a Linux guest.
"""After a move, `pairstore connect` deletes a reconnecting path, which stalls the volume.

Trigger: the source's owner crashes, and its partner takes over. It restarts behind an MTU black
hole on its NVMe portal, so the host's reconnect waits for Identify, and its I/O goes on through the
partner. The operator moves the volume to another pair. Any reconnect that hangs does the same, as
when its connection ends during the handshake.

Effect: the move succeeds, and the destination is healthy. But all I/O of the volume stops until the
reconnect has timed out, which takes up to 60 s.

The host is Linux 6.1 in a guest, or 6.12 with --linux-6.12.
--frozen freezes the former owner instead, which gives only a short stall.
--control has the same fault and move, and adds the paths with `connect --once`, which deletes none.
"""

import sys
import time

from harness.connect_guest import (CONNECT_COMMAND, start_connect_service, start_host,
                                   start_reachable_cluster)
from harness.guest_downloads import download_guest_files
from harness.guest_kernel import LINUX_6_1, LINUX_6_12
from harness.guest_pauses import measure_longest_pause, start_write_loop
from harness.moves import list_moves, wait_for_awaited_host
from harness.packet_filter import drop_packets
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, run_scenario
from harness.stock_host import HOST_NAME
from harness.waiting import poll_until, wait_until

FROZEN_NODES = ("pair0-a-watchdog", "pair0-a")


def fail_owner(stack, cluster):
    port = cluster.run_json("nvme", "list")["subsystems"][0]["addresses"][0].split(":")[1]
    if "--frozen" in sys.argv:
        cluster.run_dev("pause", *FROZEN_NODES)
        stack.callback(cluster.run_dev, "resume", *FROZEN_NODES)
        cluster.wait_for_pool(state="online", current_owner="pair0-b")
        return
    cluster.run_dev("kill", "pair0-a")
    cluster.wait_for_pool(state="online", current_owner="pair0-b")
    time.sleep(5)
    stack.enter_context(drop_packets(f"tcp sport {port} meta length > 1500"))
    cluster.run_dev("start", "pair0-a")
    cluster.wait_for_pool(takeover_possible=True)


def run_case(stack, directory):
    cluster = start_reachable_cluster(stack, directory)
    host = start_host(stack, cluster, LINUX_6_12 if "--linux-6.12" in sys.argv else LINUX_6_1)
    guest = host.guest
    host.create_volume("data", size="8M")
    guest.run(f"{CONNECT_COMMAND} --once") if IS_CONTROL else start_connect_service(host)
    device = host.wait_for_device("data")

    fail_owner(stack, cluster)
    time.sleep(2)
    start_write_loop(guest, device)
    assert measure_longest_pause(guest, 30) < PAUSE_LIMIT_SECONDS, "writes stall before the move"
    cluster.run("volume", "move", "data", "--to", "pair1-a", "--no-wait")
    if IS_CONTROL:
        wait_for_awaited_host(cluster, HOST_NAME)
        guest.run(f"{CONNECT_COMMAND} --once", expected_status=None)
    wait_until(lambda: not list_moves(cluster), "the move ends")
    poll_until(lambda: "Removing ctrl" in guest.run("dmesg"), 12, 0.5)
    time.sleep(5)
    pause_seconds = measure_longest_pause(guest, 70)
    print(guest.run("dmesg | grep -E 'nvme.*(Removing|timeout)' | cut -c -80 | tail"), end="")
    return pause_seconds > PAUSE_LIMIT_SECONDS, f"the longest write took {pause_seconds:.1f} s"


if __name__ == "__main__":
    download_guest_files()
    run_scenario(run_case)

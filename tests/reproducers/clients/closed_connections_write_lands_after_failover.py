# Extended: it depends on timing. GatewayFailoverTest covers the bug.
"""After a shared volume's client changes gateways, no old write follows its first new one, if the
old connection is closed or its gateway is dead.

Trigger: a client has a connection to each of two gateways, and has written through both before, as
after one earlier failover and failback. Gateway 1 is cut off from the pool with the write OLD
unanswered. The client closes that connection, as docs/hosts.md and docs/known-issues.md require,
repeats OLD through gateway 2, and then writes NEW there. The path of gateway 1 returns.
Effect: OLD is applied over the acknowledged NEW.
--kill also kills gateway 1, whose socket the kernel then drains.
--control leaves out the client's earlier write through gateway 2.
"""

import os
import subprocess
import sys
import time

from harness.client_processes import connect_nbd, describe_block, make_block, start_gateway
from harness.hosts import register_sharing_host
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

GROUP_ID = 4001


def list_local_ports(process_id):
    lines = subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
    return [line.split()[3].rpartition(":")[2] for line in lines if f"pid={process_id}," in line]


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "4M", options=["--shared"])
    host = register_sharing_host(cluster, "db1", "records")
    first_gateway = start_gateway(stack, host.with_prefix(make_group_prefix(GROUP_ID)), "records",
                                  directory / "1.sock")
    start_gateway(stack, host, "records", directory / "2.sock")
    first = connect_nbd(directory / "1.sock", "records")
    second = connect_nbd(directory / "2.sock", "records")
    if not IS_CONTROL:
        second.pwrite(make_block("earlier failover"), BLOCK_SIZE)
    first.pwrite(make_block("INITIAL"), 0)

    # The ports select the sockets also after their process has died.
    set_packet_filter(f"meta skgid {GROUP_ID} meta l4proto tcp drop",
                      f"tcp sport {{ {', '.join(list_local_ports(first_gateway.pid))} }} drop")
    first.aio_pwrite(make_block("OLD"), 0)
    deadline = time.monotonic() + 0.3
    while time.monotonic() < deadline:
        first.poll(50)
    descriptor = first.aio_get_fd()
    del first
    assert not os.path.exists(f"/proc/self/fd/{descriptor}"), "the first connection is still open"
    if "--kill" in sys.argv:
        first_gateway.kill()
        first_gateway.wait()
    time.sleep(0.3)

    second.pwrite(make_block("OLD"), 0)
    second.pwrite(make_block("NEW"), 0)
    assert describe_block(second.pread(BLOCK_SIZE, 0)) == "NEW"
    set_packet_filter()
    time.sleep(6)
    content = describe_block(second.pread(BLOCK_SIZE, 0))
    return content != "NEW", f"after the acknowledged write of NEW, the block holds {content}"


run_scenario(run_case)

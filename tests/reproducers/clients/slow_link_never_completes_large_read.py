"""A slow path delays requests, and they resume by themselves.

One host's path to the controllers carries 800 kbit/s without loss, so 256 KiB take 2.7 s.
The host reads 256 KiB once, and then writes them.
--control transfers the same bytes in four requests of 64 KiB.
"""

import subprocess
import time

import nbd

from harness.client_processes import connect_nbd, start_gateway
from harness.hosts import register_host
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

GROUP_ID = 4001
TOTAL_SIZE = 256 * 1024
TIMEOUT_SECONDS = 45


def run_case(stack, directory):
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1", shell=True, check=True)
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    set_packet_filter(f"meta skgid {GROUP_ID} ct mark set 1", "ct mark 1 meta priority set 1:1")
    host = register_host(cluster, "db1", "records").with_prefix(make_group_prefix(GROUP_ID))
    start_gateway(stack, host, "records", directory / "nbd.sock")
    client = connect_nbd(directory / "nbd.sock", "records")
    client.pwrite(b"x" * TOTAL_SIZE, 0)
    subprocess.run(
        (
            "tc qdisc add dev lo root handle 1: htb && "
            "tc class add dev lo parent 1: classid 1:1 htb rate 800kbit"
        ),
        shell=True,
        check=True,
    )
    size = TOTAL_SIZE // 4 if IS_CONTROL else TOTAL_SIZE
    start_time = time.monotonic()
    for name, submit_request in (("read", client.aio_pread), ("write", client.aio_pwrite)):
        for offset in range(0, TOTAL_SIZE, size):
            cookie = submit_request(nbd.Buffer(size), offset)
            while not client.aio_command_completed(cookie):
                if time.monotonic() - start_time > TIMEOUT_SECONDS:
                    return True, f"the {name} is unanswered after {TIMEOUT_SECONDS} s"
                client.poll(100)
    duration = time.monotonic() - start_time
    return duration > 15, f"the bytes arrived after {duration:.1f} s"


run_scenario(run_case)

"""An NBD host that cannot reach the owner is relayed by the partner after about 2 s.

Four hosts with their own addresses write to one pool. The path from one of them to the owner starts
to drop packets above 1,500 bytes, as a switch port without jumbo frames does. Every other path is
intact. That host then writes 20 blocks of 64 KiB, one at a time.
--control drops all packets of that path instead.
"""

import subprocess
import threading
import time

from harness.client_processes import HOST_PORTS, connect_nbd, make_block, start_gateway
from harness.hosts import register_host
from harness.packet_filter import make_group_prefix
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

HOST_COUNT = 4
FIRST_GROUP_ID = 4001
TIMEOUT_SECONDS = 70
WRITE_COUNT = 20
WRITE_SIZE = 64 * 1024


def add_table(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def run_case(stack, directory):
    rules = "\n".join(
        f"meta skgid {FIRST_GROUP_ID + index} snat to 127.0.1.{index + 1}"
        for index in range(HOST_COUNT)
    )
    add_table(
        "table ip hosts {\nchain source {\ntype nat hook postrouting priority"
        f" 100;\n{rules}\n}}\n}}\n"
    )
    cluster = enter_cluster(stack, directory, settings={"tls.mode": "always"})
    clients = []
    for index in range(HOST_COUNT):
        name = cluster.create_volume(f"db{index}", controller="pair0-a")
        host = register_host(cluster, name, name).with_prefix(
            make_group_prefix(FIRST_GROUP_ID + index)
        )
        start_gateway(stack, host, name, directory / f"{name}.sock")
        clients.append(connect_nbd(directory / f"{name}.sock", name))
        clients[-1].pwrite(make_block("before"), 0)
    is_stopped = threading.Event()

    def write_on_other_hosts():
        while not is_stopped.wait(0.02):
            for other_client in clients[1:]:
                other_client.pwrite(make_block("load"), 0)

    thread = threading.Thread(target=write_on_other_hosts)
    thread.start()
    stack.callback(thread.join)
    stack.callback(is_stopped.set)

    ports = "{%d, %d}" % HOST_PORTS["pair0-a"]
    condition = "" if IS_CONTROL else "meta length > 1500"
    add_table(
        "table ip faults {\nchain input {\ntype filter hook input priority 0;\n"
        f"ip saddr 127.0.1.1 tcp dport {ports} {condition} drop\n}}\n}}\n"
    )
    client = clients[0]
    start_time = time.monotonic()
    latencies = []
    while len(latencies) < WRITE_COUNT and time.monotonic() - start_time < TIMEOUT_SECONDS:
        write_time = time.monotonic()
        cookie = client.aio_pwrite(bytes(WRITE_SIZE), 0)
        while (
            not client.aio_command_completed(cookie)
            and time.monotonic() - start_time < TIMEOUT_SECONDS
        ):
            client.poll(100)
        latencies.append(round(time.monotonic() - write_time, 1))
    duration = time.monotonic() - start_time
    print(cluster.run("status").stdout, cluster.run("host", "paths", expected_status=None).stdout)
    return (
        duration > 15,
        (
            f"after {duration:.1f} s the host is at write {len(latencies)} of {WRITE_COUNT}; "
            f"waits in s: {latencies}"
        ),
    )


run_scenario(run_case)

"""A neighbour's commands do not stall a database, and no request waits over 15 s.

`records` is a thin volume of 512 GiB with a snapshot. Its host trims unallocated ranges, as fstrim
does, and writes one block after each trim request. Meanwhile a backup job replaces the snapshot of
`archive`, a fragmented volume of the same pool, twice a second. There is no fault, and the pool is
less than half full. After about 130 GiB, a trim and the write behind it wait until the job ends.
--control runs the job without the deletions.
--single deletes one snapshot, while `archive` is written and each shelf writes up to 3 MiB/s.
"""

import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from harness.client_processes import connect_nbd, start_gateway, start_process
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

IS_SINGLE = "--single" in sys.argv
GIB = 1 << 30
VOLUME_SIZE = 512 * GIB
MAX_PAUSE_SECONDS = 15
TIMEOUT_SECONDS = 20


def replace_snapshots(cluster, client, start_event, stop_event):
    index = 0
    while not stop_event.is_set():
        cluster.run("snapshot", "create", f"archive@backup{index + 1}")
        client.pwrite(b"a" * BLOCK_SIZE, 0)
        if not IS_CONTROL:
            cluster.run("snapshot", "delete", f"archive@backup{index}")
        start_event.set()
        index += 1
        stop_event.wait(None if IS_SINGLE else 0.5)


def measure_write_latency(client):
    """Return the seconds until the write completes, or until TIMEOUT_SECONDS have passed."""
    start_time = time.monotonic()
    cookie = client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"w" * BLOCK_SIZE)), 0)
    while (not client.aio_command_completed(cookie)
           and time.monotonic() < start_time + TIMEOUT_SECONDS):
        client.poll(100)
    return time.monotonic() - start_time


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pool_size="1G")
    cluster.wait_for_pools(takeover_possible=True)
    clients = {}
    for volume, host_name in (("records", "db1"), ("archive", "db2")):
        cluster.create_volume(volume, str(VOLUME_SIZE))
        socket_path = directory / f"{volume}.sock"
        start_gateway(stack, register_host(cluster, host_name, volume), volume, socket_path)
        clients[volume] = connect_nbd(socket_path, volume)
    clients["records"].pwrite(b"r" * (32 << 20), 0)
    cluster.run("snapshot", "create", "records@nightly")
    fio_command = ["fio", "--name=archive", "--ioengine=nbd", "--thread",
                   f"--uri=nbd+unix:///archive?socket={directory / 'archive.sock'}"]
    subprocess.run([*fio_command, "--rw=write:252k", "--bs=4k", "--iodepth=256", "--io_size=400M"],
                   check=True, stdout=subprocess.DEVNULL)
    cluster.run("snapshot", "create", "archive@backup0")
    clients["archive"].pwrite(b"a" * BLOCK_SIZE, 0)
    if IS_SINGLE:
        cluster.run_dev("throttle", *(f"pair0-shelf{index}" for index in range(3)), "--rate", "3M")
        start_process(stack, [*fio_command, "--rw=write", "--bs=256k", "--size=64M",
                              "--time_based", "--runtime=600"], stdout=subprocess.DEVNULL)

    start_event, stop_event = threading.Event(), threading.Event()
    job = stack.enter_context(ThreadPoolExecutor()).submit(
        replace_snapshots, cluster, clients["archive"], start_event, stop_event)
    stack.callback(stop_event.set)
    assert start_event.wait(60), "the backup job has not replaced a snapshot after 60 s"
    max_latency = 0
    for offset in range(GIB, VOLUME_SIZE, GIB):
        clients["records"].aio_trim(GIB, offset)
        max_latency = max(max_latency, measure_write_latency(clients["records"]))
        if max_latency > MAX_PAUSE_SECONDS:
            break
    stop_event.set()
    job.result()
    return max_latency > MAX_PAUSE_SECONDS, (
        f"after {offset // GIB} trims of 1 GiB, a write to `records` had waited "
        f"{max_latency:.1f} s; one to `archive` then took "
        f"{measure_write_latency(clients['archive']):.2f} s")


run_scenario(run_case)

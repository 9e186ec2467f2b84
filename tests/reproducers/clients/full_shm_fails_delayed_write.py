"""A write that nobody has retried succeeds after a delay, also if /dev/shm is full.

Two gateways of one machine serve a volume. The first is cut off from the pool while it holds a
write. The second applies 300 writes to other blocks, whose reports do not fit into /dev/shm. The
first gateway then fails its write with EIO. --control leaves /dev/shm empty.
--pause also stops the first gateway with SIGSTOP, and adds 1,200 writes.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, make_group_prefix, run_scenario,
                            set_packet_filter, start_cluster, start_gateway, wait_until)
from resend_support import submit_write

IS_PAUSED = "--pause" in sys.argv
PAUSE_WRITE_COUNT = 1200
GROUP_ID = 4001
MARK_RULE = f"meta skgid {GROUP_ID} ct mark set 1"


def run_case(stack, directory):
    # Only its own processes see the small /dev/shm.
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64M", "tmpfs", "/dev/shm"], check=True)
    cluster = start_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M")
    set_packet_filter(MARK_RULE)
    gateway = start_gateway(stack, cluster.with_prefix(make_group_prefix(GROUP_ID)), "records",
                            directory / "first.sock")
    start_gateway(stack, cluster, "records", directory / "second.sock")
    first, second = (connect_nbd(directory / f"{name}.sock", "records")
                     for name in ("first", "second"))
    second.pwrite(b"S" * BLOCK_SIZE, BLOCK_SIZE)
    first.pwrite(b"0" * BLOCK_SIZE, 0)
    if not IS_CONTROL:
        with contextlib.suppress(OSError):
            Path("/dev/shm/filler").write_bytes(bytes(65 << 20))

    set_packet_filter(MARK_RULE, "ct mark 1 drop")
    cookie = first.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"A" * BLOCK_SIZE)), 0)
    time.sleep(1)  # Exceeds the gateway's minimum retry delay.
    if IS_PAUSED:
        gateway.send_signal(signal.SIGSTOP)
        for index in range(1, PAUSE_WRITE_COUNT + 1):
            submit_write(second, b"P", index * BLOCK_SIZE)
        while second.aio_in_flight():
            second.poll(-1)
    for index in range(1, 301):
        second.pwrite(b"S" * BLOCK_SIZE, index * BLOCK_SIZE)
    set_packet_filter()
    gateway.send_signal(signal.SIGCONT)

    def is_completed():
        first.poll(100)
        return first.aio_command_completed(cookie)

    try:
        wait_until(is_completed, "the delayed write completes", 60)
    except nbd.Error as error:
        return True, f"the delayed write failed: {error}"
    return first.pread(BLOCK_SIZE, 0) != b"A" * BLOCK_SIZE, "the delayed write succeeded"


if not os.environ.get("PAIRSTORE_PRIVATE_MOUNTS"):
    os.environ["PAIRSTORE_PRIVATE_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
run_scenario(run_case)

"""A write that was retried on a second gateway is not applied after the retry's reply.

Gateway 1 is paused. The client starts a write of A that exceeds the socket's buffer, retries it on
gateway 2, and writes B there. Gateway 1 resumes and reads the header. The client polls that
connection a second later, which sends the remaining payload. Gateway 1 applies A, which undoes B.
--control uses a write that fits into the socket's buffer.
"""

import contextlib
import signal
import time

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_cluster,
                            start_gateway)

from harness.threads import freeze_process

WRITE_SIZE = BLOCK_SIZE if IS_CONTROL else 256 * 1024


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.create_volume("records")
    gateway = start_gateway(stack, cluster, "records", directory / "first.sock")
    start_gateway(stack, cluster, "records", directory / "second.sock")
    first, second = (connect_nbd(directory / f"{name}.sock", "records")
                     for name in ("first", "second"))
    first.pwrite(b"0" * BLOCK_SIZE, 0)
    freeze_process(gateway)
    cookie = first.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"A" * WRITE_SIZE)), 0)
    time.sleep(1)  # Exceeds the gateway's minimum retry delay.
    for value in (b"A", b"B"):
        second.pwrite(value * WRITE_SIZE, 0)
    gateway.send_signal(signal.SIGCONT)
    time.sleep(1)
    with contextlib.suppress(nbd.Error):
        while not first.aio_command_completed(cookie):
            first.poll(-1)
    value = bytes(second.pread(BLOCK_SIZE, 0)[:1])
    return value != b"B", f"the last acknowledged write is b'B', and the block holds {value}"


run_scenario(run_case)

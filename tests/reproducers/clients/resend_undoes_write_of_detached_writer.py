"""A resent write does not undo the write of a gateway that has detached before the crash.

A client's write of O is applied, and the client does not read the reply. While its gateway runs, a
second gateway of the machine attaches, reads O, writes N and stops. The first gateway then crashes
and starts again. Neither the client's record nor the pool lists a second writer, so the resend of O
succeeds and undoes N. --control leaves the second gateway attached.
"""

import contextlib
import select
import subprocess
import time

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_cluster,
                            start_gateway, stop_gateway)

QUERY_WAIT_SECONDS = 2.5  # A gateway queries the writers every second.


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.create_volume("records", "4M")
    first_path, second_path = directory / "first.sock", directory / "second.sock"
    gateway = start_gateway(stack, cluster, "records", first_path)
    client = connect_nbd(first_path, "records")
    client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"O" * BLOCK_SIZE)), 0)
    assert select.select([client.aio_get_fd()], [], [], 30)[0]
    second_gateway = start_gateway(stack, cluster, "records", second_path)
    subprocess.run(["qemu-io", "-f", "raw", f"nbd+unix:///records?socket={second_path}",
                    "-c", f"read -P {ord('O')} 0 4k", "-c", f"write -P {ord('N')} 0 4k"],
                   check=True, stdout=subprocess.DEVNULL)
    time.sleep(QUERY_WAIT_SECONDS)
    if not IS_CONTROL:
        stop_gateway(second_gateway)
    gateway.kill()
    gateway.wait()
    start_gateway(stack, cluster, "records", first_path)
    client = connect_nbd(first_path, "records")
    with contextlib.suppress(nbd.Error):
        client.pwrite(b"O" * BLOCK_SIZE, 0)
    value = chr(client.pread(BLOCK_SIZE, 0)[0])
    return value != "N", f"the second process read O and wrote N, and the block holds {value}"


run_scenario(run_case)

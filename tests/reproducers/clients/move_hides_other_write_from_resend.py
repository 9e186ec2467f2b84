"""A resent write does not undo the write of another gateway, also after a move of the volume.

A client's write of O is applied, and its gateway crashes before the client reads the reply. A
second gateway of the machine reads O and writes N. The volume moves, and the first gateway starts
again. The destination reports the ID of the last write that the client's record has from the
source, so the resend of O succeeds and undoes N. --control leaves the move out.
"""

import contextlib
import select
import subprocess

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_cluster,
                            start_gateway)


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.create_volume("records", "4M")
    first_path, second_path = directory / "first.sock", directory / "second.sock"
    start_gateway(stack, cluster, "records", second_path)
    gateway = start_gateway(stack, cluster, "records", first_path)
    client = connect_nbd(first_path, "records")
    client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"O" * BLOCK_SIZE)), 0)
    assert select.select([client.aio_get_fd()], [], [], 30)[0]
    gateway.kill()
    gateway.wait()
    subprocess.run(["qemu-io", "-f", "raw", f"nbd+unix:///records?socket={second_path}",
                    "-c", f"read -P {ord('O')} 0 4k", "-c", f"write -P {ord('N')} 0 4k"],
                   check=True, stdout=subprocess.DEVNULL)
    if not IS_CONTROL:
        cluster.run("volume", "move", "records", "--to", "pair0-b")
    start_gateway(stack, cluster, "records", first_path)
    client = connect_nbd(first_path, "records")
    with contextlib.suppress(nbd.Error):
        client.pwrite(b"O" * BLOCK_SIZE, 0)
    value = chr(client.pread(BLOCK_SIZE, 0)[0])
    return value != "N", f"the second process read O and wrote N, and the block holds {value}"


run_scenario(run_case)

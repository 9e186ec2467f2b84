"""A resent write that could undo another process's write stays refused for 60 s.

A client's write of O is applied, and its gateway crashes before the client reads the reply. The
gateway restarts, and another process reads O and writes N. The client reconnects, and its resend
gets EPERM. It reconnects again, and the same resend succeeds and undoes N.
--multi-conn opens two connections instead, and resends only once, on the second.
--control repeats the resend on the first connection.
"""

import contextlib
import select
import subprocess
import sys

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_cluster,
                            start_gateway)


def resend_write(client):
    """Return whether the write has succeeded."""
    with contextlib.suppress(nbd.Error):
        client.pwrite(b"O" * BLOCK_SIZE, 0)
        return True
    return False


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.create_volume("records", "4M")
    socket_path = directory / "records.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"O" * BLOCK_SIZE)), 0)
    assert select.select([client.aio_get_fd()], [], [], 30)[0]
    gateway.kill()
    gateway.wait()
    start_gateway(stack, cluster, "records", socket_path)
    subprocess.run(["qemu-io", "-f", "raw", f"nbd+unix:///records?socket={socket_path}",
                    "-c", f"read -P {ord('O')} 0 4k", "-c", f"write -P {ord('N')} 0 4k"],
                   check=True, stdout=subprocess.DEVNULL)
    first_client = connect_nbd(socket_path, "records")
    if "--multi-conn" not in sys.argv:
        assert not resend_write(first_client), "the first resend was admitted"
        if not IS_CONTROL:
            first_client.shutdown()
    client = first_client if IS_CONTROL else connect_nbd(socket_path, "records")
    resend_write(client)
    value = chr(client.pread(BLOCK_SIZE, 0)[0])
    return value != "N", f"the second process read O and wrote N, and the block holds {value}"


run_scenario(run_case)

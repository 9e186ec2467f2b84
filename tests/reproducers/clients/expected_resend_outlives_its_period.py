# Extended: it waits for the resend period of 60 s.
"""A gateway refuses the repetition of a write only within 60 s of its process's first write.

A process opens one connection for each write. The gateway crashes before the process reads the
reply to its write of O, and another process writes N. The first process writes another block and
disconnects in order. After 65 s it reads N and writes O as a new write, which gets EPERM: expected
resends expire only while the volume has a writing connection.
--control keeps a connection open for that time.
"""

import select
import subprocess
import time

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_cluster,
                            start_gateway)

IDLE_SECONDS = 65


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.create_volume("records", "4M")
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"O" * BLOCK_SIZE)), 0)
    assert select.select([client.aio_get_fd()], [], [], 30)[0]
    gateway.kill()
    gateway.wait()
    start_gateway(stack, cluster, "records", socket_path)
    subprocess.run(["qemu-io", "-f", "raw", f"nbd+unix:///records?socket={socket_path}",
                    "-c", f"write -P {ord('N')} 0 4k"], check=True, stdout=subprocess.DEVNULL)
    first_client = connect_nbd(socket_path, "records")
    first_client.pwrite(b"X" * BLOCK_SIZE, BLOCK_SIZE)
    if not IS_CONTROL:
        first_client.shutdown()
    time.sleep(IDLE_SECONDS)
    client = connect_nbd(socket_path, "records")
    assert client.pread(BLOCK_SIZE, 0) == b"N" * BLOCK_SIZE
    try:
        client.pwrite(b"O" * BLOCK_SIZE, 0)
    except nbd.Error as error:
        return True, f"a new write failed {IDLE_SECONDS} s after the first one: {error}"
    return False, f"a new write succeeded {IDLE_SECONDS} s after the first one"


run_scenario(run_case)

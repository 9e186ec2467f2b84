"""A resend does not undo the write of a host that attached after the client's reconnection.

A client's write of O to a shared volume is applied, and db1's gateway crashes before the client
reads the reply. The client reconnects. db2 attaches on another machine with the same socket path,
reads O and writes N. The client's resend of O succeeds and undoes N: expected resends ignore
writers of other machines, and socket_change_count rises only for another path.
--control gives db2 another socket path.
"""

import contextlib
import select
import subprocess
import time

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, register_host, run_scenario,
                            start_cluster, start_gateway)
from harness.machines import make_machine

QUERY_WAIT_SECONDS = 4  # A gateway queries the writers every second.


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "4M", "--shared")
    db1, db2 = (register_host(cluster, name, "records") for name in ("db1", "db2"))
    first_directory, second_directory = directory / "db1", directory / "db2"
    first_directory.mkdir()
    second_directory.mkdir()
    first_path = first_directory / "nbd.sock"
    gateway = start_gateway(stack, db1, "records", first_path)
    client = connect_nbd(first_path, "records")
    client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"O" * BLOCK_SIZE)), 0)
    assert select.select([client.aio_get_fd()], [], [], 30)[0]
    gateway.kill()
    gateway.wait()
    start_gateway(stack, db1, "records", first_path)
    client = connect_nbd(first_path, "records")

    mount_script = 'mount --bind "$1" "$2"; mount -t tmpfs tmpfs /dev/shm; shift 2; exec "$@"'
    db2 = db2.with_prefix([*make_machine(db2, "db2").command_prefix, "sh", "-ec", mount_script,
                           "sh", str(second_directory), str(first_directory)])
    socket_name = "other.sock" if IS_CONTROL else first_path.name
    second_path = second_directory / socket_name
    start_gateway(stack, db2, "records", first_directory / socket_name,
                  visible_path=lambda _: second_path)
    subprocess.run(["qemu-io", "-f", "raw", f"nbd+unix:///records?socket={second_path}",
                    "-c", f"read -P {ord('O')} 0 4k", "-c", f"write -P {ord('N')} 0 4k"],
                   check=True, stdout=subprocess.DEVNULL)
    time.sleep(QUERY_WAIT_SECONDS)
    with contextlib.suppress(nbd.Error):
        client.pwrite(b"O" * BLOCK_SIZE, 0)
    value = chr(client.pread(BLOCK_SIZE, 0)[0])
    return value != "N", f"db2 read O and wrote N, and the block holds {value}"


run_scenario(run_case)

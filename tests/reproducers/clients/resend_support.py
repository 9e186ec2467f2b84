"""Steps of the scripts in which an NBD client resends a write to the volume `records`."""

import contextlib
import fcntl
import subprocess
import termios

import nbd

from client_support import (BINARY, BLOCK_SIZE, Cluster, is_listening, start_cluster, start_gateway,
                            wait_until)
from harness.releases import THIRD_RELEASE, build_release

MAX_DIGEST_COUNT = 4  # A client's record with more unconfirmed writes stands for any write.
PID_NAMESPACE_PREFIX = ["unshare", "--pid", "--mount-proc", "--kill-child"]


def start_records_cluster(stack, directory, is_earlier_release=False):
    """Return a view with this release's program. With is_earlier_release, the nodes run b565d36."""
    if is_earlier_release:
        program_path = build_release(THIRD_RELEASE) / "pairstore"
        cluster = stack.enter_context(Cluster(directory / "cluster", binary=program_path))
        cluster.start(settings={"journal.sync": "true"})
    else:
        cluster = start_cluster(stack, directory, settings={"giveback.automatic": "false"})
    cluster.create_volume("records", "4M", controller="pair0-a")
    return Cluster(cluster.directory, binary=BINARY)


def submit_write(client, value, offset=0):
    return client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(value * BLOCK_SIZE)), offset)


def write_without_reading_replies(client, write_count=1):
    """Write O to the first write_count blocks, and leave the replies in the socket."""
    def query_unread_size():
        return fcntl.ioctl(client.aio_get_fd(), termios.FIONREAD, bytes(4))

    for index in range(write_count):
        previous_size = query_unread_size()
        submit_write(client, b"O", index * BLOCK_SIZE)
        wait_until(lambda: query_unread_size() != previous_size, f"write {index} has a reply")


def kill_gateway(gateway, socket_path):
    gateway.kill()
    gateway.wait()
    wait_until(lambda: not is_listening(socket_path), f"{socket_path} has no listener")


def crash_and_restart_gateway(stack, view, gateway, socket_path):
    kill_gateway(gateway, socket_path)
    return start_gateway(stack, view, "records", socket_path)


def run_qemu_commands(socket_path, *commands):
    """Run commands in a new qemu-io process, and return its CompletedProcess."""
    return subprocess.run(["qemu-io", "-f", "raw", f"nbd+unix:///records?socket={socket_path}",
                           *(word for command in commands for word in ("-c", command))],
                          capture_output=True, text=True, timeout=60)


def overwrite_first_block(socket_path):
    """Read O and write N in another process."""
    result = run_qemu_commands(socket_path, f"read -P {ord('O')} 0 4k", f"write -P {ord('N')} 0 4k")
    assert result.returncode == 0, result


def check_resend(client):
    """Resend O after overwrite_first_block(), and return (is_bug, message)."""
    with contextlib.suppress(nbd.Error):
        client.pwrite(b"O" * BLOCK_SIZE, 0)
    value = chr(client.pread(BLOCK_SIZE, 0)[0])
    return value != "N", f"the second process read O and wrote N, and the block holds {value}"

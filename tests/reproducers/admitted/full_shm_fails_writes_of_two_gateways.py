"""A full /dev/shm gives no write an error.

Case: two gateways of one machine export a volume with an IOPS limit, and another program fills
/dev/shm. Their clients write different blocks, and the first has a backlog of over 500 ms. Once a
report does not fit, the first gateway fails all its delayed writes with EIO.

--control leaves space in /dev/shm.
"""

import contextlib
import ctypes
import subprocess
from pathlib import Path

from known_case_support import (BLOCK_SIZE, IS_CONTROL, VOLUME, Gateway, nbd, run_script,
                                start_cluster)

CLONE_NEWNS = 0x20000
BACKLOG_WRITE_COUNT = 1000
OTHER_WRITE_COUNT = 600  # Their reports need more than the file's first page.


def mount_private_shm():
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1M", "tmpfs", "/dev/shm"], check=True)


def count_failed_writes(handle, cookies):
    error_count = 0
    for cookie in cookies:
        try:
            while not handle.aio_command_completed(cookie):
                handle.poll(-1)
        except nbd.Error:
            error_count += 1
    return error_count


def run_case():
    mount_private_shm()
    with start_cluster() as cluster:
        cluster.create_volume(VOLUME, "8M")
        cluster.run("volume", "limit", VOLUME, "--iops", 200)
        with Gateway(cluster, [VOLUME]) as first, Gateway(cluster, [VOLUME]) as second:
            handle, second_handle = first.connect(VOLUME), second.connect(VOLUME)
            handle.pwrite(b"0" * BLOCK_SIZE, 0)
            if not IS_CONTROL:
                with contextlib.suppress(OSError):
                    Path("/dev/shm/filler").write_bytes(bytes(2 << 20))
            buffer = nbd.Buffer.from_bytearray(bytearray(b"A" * BLOCK_SIZE))
            cookies = [handle.aio_pwrite(buffer, (1 + index) * BLOCK_SIZE)
                       for index in range(BACKLOG_WRITE_COUNT)]
            while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
                handle.poll(-1)
            for _ in range(OTHER_WRITE_COUNT):
                second_handle.pwrite(b"B" * BLOCK_SIZE, 0)
            error_count = count_failed_writes(handle, cookies)
        return error_count > 0, f"{error_count} of {BACKLOG_WRITE_COUNT} writes failed"


run_script(run_case)

"""The writes that an NBD client sends just before NBD_CMD_DISC."""

from pathlib import Path

import nbd

from harness.client_processes import connect_nbd, make_block
from harness.units import BLOCK_SIZE

WRITE_COUNT = 8


def check_writes_before_disconnect(writer: nbd.NBD, socket_path: Path,
                                   volume_name: str) -> tuple[bool, str]:
    """Sends WRITE_COUNT writes and NBD_CMD_DISC. Returns whether any was dropped, and a summary."""
    cookies = [writer.aio_pwrite(make_block("written"), index * BLOCK_SIZE)
               for index in range(WRITE_COUNT)]
    writer.shutdown()
    errors = []
    for cookie in cookies:
        try:
            writer.aio_command_completed(cookie)
        except nbd.Error as error:
            errors.append(error.errno)
    contents = connect_nbd(socket_path, volume_name).pread(WRITE_COUNT * BLOCK_SIZE, 0)
    applied_count = bytes(contents).count(b"written")
    return (applied_count != WRITE_COUNT,
            f"{applied_count} of {WRITE_COUNT} writes were applied; errors: {errors}")

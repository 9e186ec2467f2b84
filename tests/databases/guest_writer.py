"""Runs in a guest: `guest_writer.py PATH` overwrites blocks with direct I/O until /run/stop exists.

Each block is read before it is overwritten, so a lost or late write is noticed. /run/progress gets
one byte whenever every thread has finished a pass over its blocks.
"""

import mmap
import os
import sys
import threading
import traceback

# One thread for each. The largest is split by the gateway.
BLOCK_SIZES = (4096, 4096, 4096, 8192, 65536, 524288)
BLOCKS_PER_THREAD = 3


def overwrite_blocks(descriptor: int, start_offset: int, size: int) -> None:
    buffer = mmap.mmap(-1, size)
    contents: dict[int, bytes] = {}
    while not stop_event.is_set():
        for offset in range(start_offset, start_offset + BLOCKS_PER_THREAD * size, size):
            if offset in contents:
                assert os.preadv(descriptor, [buffer], offset) == size
                assert buffer[:] == contents[offset], f"wrong data at offset {offset}"
            buffer[:] = contents[offset] = os.urandom(512) * (size // 512)
            assert os.pwritev(descriptor, [buffer], offset) == size
        pass_barrier.wait()


def finish_pass() -> None:
    with open("/run/progress", "a") as progress_file:
        progress_file.write(".")
    if os.path.exists("/run/stop"):
        stop_event.set()


def exit_on_exception(arguments: threading.ExceptHookArgs) -> None:
    traceback.print_exception(arguments.exc_value)
    os._exit(1)


if __name__ == "__main__":
    threading.excepthook = exit_on_exception
    stop_event = threading.Event()
    pass_barrier = threading.Barrier(len(BLOCK_SIZES), finish_pass)
    target = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT | os.O_DIRECT | os.O_SYNC)
    for index, block_size in enumerate(BLOCK_SIZES):
        first_offset = BLOCKS_PER_THREAD * sum(BLOCK_SIZES[:index])
        threading.Thread(target=overwrite_blocks, args=(target, first_offset, block_size)).start()

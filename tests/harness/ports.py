"""Loopback port ranges that are exclusive across processes."""

import contextlib
import random
import socket
from typing import Iterator

PORTS_PER_RANGE = 128
# Below the kernel's range of ephemeral ports. No range contains the default metrics ports of
# another, which are 1000 and 2000 above a node's port.
FIRST_PORTS = [
    block_port + index * PORTS_PER_RANGE
    for block_port in range(2000, 30000, 3000)
    for index in range(1000 // PORTS_PER_RANGE)
]


def listen_on_port(port: int) -> socket.socket:
    return socket.create_server(("127.0.0.1", port))


@contextlib.contextmanager
def reserve_ports() -> Iterator[int]:
    """Yield the first of PORTS_PER_RANGE - 1 free ports. The port before them is their lock."""
    for lock_port in random.sample(FIRST_PORTS, len(FIRST_PORTS)):
        with contextlib.ExitStack() as stack:
            try:
                stack.enter_context(listen_on_port(lock_port))
                for port in range(lock_port + 1, lock_port + PORTS_PER_RANGE):
                    listen_on_port(port).close()
            except OSError:
                continue
            yield lock_port + 1
            return
    raise RuntimeError(f"no {PORTS_PER_RANGE} consecutive ports are free")

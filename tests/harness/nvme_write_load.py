"""NVMe hosts that keep writes in flight on each of their I/O queues."""

import contextlib
import resource
import struct
import threading
from typing import Any

from harness.cluster import Cluster
from harness.nvme_initiator import WRITE, NvmeInitiator, get_namespace_id
from harness.units import SECTOR_SIZE

RESPONSE, HOST_DATA, READY_TO_TRANSFER = 5, 6, 9


def raise_descriptor_limit() -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


class NvmeWriteLoad:
    """Each host has its own volume. statuses has the status of each completed write."""

    def __init__(self, stack: contextlib.ExitStack, cluster: Cluster, host_count: int,
                 queue_count: int, queue_depth: int, data: bytes) -> None:
        self.statuses: list[int] = []
        self._paths: list[tuple[Any, int]] = []
        self._queue_depth, self._data = queue_depth, data
        for index in range(host_count):
            name = cluster.create_volume(f"neighbour{index}", queue_count * queue_depth * len(data))
            host = NvmeInitiator(cluster, name, name)
            path = host.connect_path("pair0-a", queue_count=queue_count)
            stack.callback(path.drop_connections)
            namespace_id = get_namespace_id(cluster, name)
            assert path.write_sector(namespace_id, b"x") == 0
            self._paths.append((path, namespace_id))

    def start_writes(self) -> None:
        for path, namespace_id in self._paths:
            for index, queue in enumerate(path.io_queues):
                threading.Thread(target=self._send_writes, daemon=True,
                                 args=(queue, namespace_id, index * self._queue_depth)).start()

    def _send_writes(self, queue: Any, namespace_id: int, first_index: int) -> None:
        sector_count = len(self._data) // SECTOR_SIZE
        indexes: dict[int, int] = {}  # By command ID.

        def submit_write(index: int) -> None:
            # With read_size, the command has a transport SGL, so the target asks for the data.
            dwords = (index * sector_count, 0, sector_count - 1)
            command_id = queue.submit_command(WRITE, namespace_id, dwords,
                                              read_size=len(self._data))
            indexes[command_id] = index

        queue.socket.settimeout(None)
        stream = queue.socket.makefile("rb")
        try:
            for index in range(first_index, first_index + self._queue_depth):
                submit_write(index)
            while len(pdu := stream.read(24)) == 24:
                if pdu[0] == READY_TO_TRANSFER:
                    header = struct.pack("<BBBBI", HOST_DATA, 4, 24, 24, 24 + len(self._data))
                    queue.socket.sendall(header + pdu[8:] + self._data)
                elif pdu[0] == RESPONSE:
                    command_id, status = struct.unpack_from("<HH", pdu, 20)
                    self.statuses.append(status >> 1)
                    submit_write(indexes.pop(command_id))
        except OSError:
            pass

"""A minimal NVMe/TCP initiator that does only what a test tells it to."""

import dataclasses
import select
import socket
import struct
import uuid
from typing import Any, Optional

from harness.cluster import CONTROLLERS, Cluster
from harness.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

# Opcodes.
FLUSH, WRITE, READ, COMPARE = 0x00, 0x01, 0x02, 0x05
IDENTIFY, SET_FEATURES, EVENT_REQUEST, FABRICS = 0x06, 0x09, 0x0C, 0x7F
# Statuses, with Do Not Retry in bit 14.
SUCCESS, CONTROLLER_BUSY, ANA_INACCESSIBLE = 0, 0x181, 0x302
INVALID_FIELD, INVALID_NAMESPACE, WRITE_PROTECTED, ACCESS_DENIED = 0x4002, 0x400B, 0x4020, 0x4286
RESERVATION_CONFLICT = 0x4083

FUSED_FIRST, FUSED_SECOND = 1, 2
SECTOR_SIZE = 512


@dataclasses.dataclass
class Response:
    status: int
    result: int
    data: bytes


class Queue:
    def __init__(self, address: str, source_host: str = "") -> None:
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), DEFAULT_TIMEOUT_SECONDS,
                                               (source_host, 0) if source_host else None)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._last_command_id = 0
        self._data: dict[int, bytes] = {}
        self.responses: dict[int, Response] = {}  # By command ID.
        self.socket.sendall(struct.pack("<BBBBI120x", 0, 0, 128, 0, 128))
        self.receive_pdu()

    def submit_command(self, opcode: int, namespace_id: int = 0, dwords: tuple[int, ...] = (),
                       data: bytes = b"", read_size: int = 0, flags: int = 0) -> int:
        """dwords starts at dword 10. Return the command ID."""
        self._last_command_id = self._last_command_id % 0xFFFE + 1
        command = struct.pack(
            "<BBHI16xQI3xB6I", opcode, 0x40 | flags, self._last_command_id, namespace_id, 0,
            len(data) or read_size, 0x01 if data else 0x5A, *dwords, *[0] * (6 - len(dwords)))
        header = struct.pack("<BBBBI", 4, 0, 72, 72 if data else 0, 72 + len(data))
        self.socket.sendall(header + command + data)
        return self._last_command_id

    def wait_for_response(self, command_id: int) -> Response:
        while command_id not in self.responses:
            self.receive_pdu()
        return self.responses.pop(command_id)

    def receive_pdu(self) -> None:
        header = self._receive_bytes(8)
        pdu_type, _, _, data_offset, total_size = struct.unpack("<BBBBI", header)
        pdu = header + self._receive_bytes(total_size - 8)
        if pdu_type == 7:
            self._data[struct.unpack_from("<H", pdu, 8)[0]] = pdu[data_offset:]
        elif pdu_type == 5:
            result, command_id, status = struct.unpack_from("<Q4xHH", pdu, 8)
            self.responses[command_id] = Response(status >> 1, result,
                                                  self._data.pop(command_id, b""))

    def _receive_bytes(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            chunk = self.socket.recv(size - len(data))
            if not chunk:
                raise ConnectionResetError("the target closed the queue")
            data += chunk
        return data


class NvmePath:
    """An association with one I/O queue and no keep-alive timeout."""

    def __init__(self, address: str, subsystem_nqn: str, host_nqn: str,
                 host_identifier: bytes = b"", source_host: str = "") -> None:
        self._host_identifier = host_identifier
        self._nqns = (subsystem_nqn.encode(), host_nqn.encode())
        self._admin = Queue(address, source_host)
        controller_id = self._connect_queue(self._admin, 0, 0xFFFF)
        self._set_configuration(1)
        self.io_queue = Queue(address, source_host)
        self._connect_queue(self.io_queue, 1, controller_id)
        self._execute_admin_command(SET_FEATURES, dwords=(0x0B, 0x900))
        self._event_command_id = self._admin.submit_command(EVENT_REQUEST)

    def submit_block_command(self, opcode: int, namespace_id: int, data: bytes = b"",
                             flags: int = 0) -> int:
        """Address the first sector. Return the command ID."""
        return self.io_queue.submit_command(opcode, namespace_id, data=data, flags=flags,
                                            read_size=SECTOR_SIZE if opcode == READ else 0)

    def wait_for_response(self, command_id: int) -> Response:
        """Acknowledge asynchronous events meanwhile, without which the target holds I/O."""
        while command_id not in self.io_queue.responses:
            if self._admin.responses.pop(self._event_command_id, None):
                self._event_command_id = self._admin.submit_command(EVENT_REQUEST)
            queues = {queue.socket: queue for queue in (self._admin, self.io_queue)}
            readable_sockets = select.select(list(queues), [], [], DEFAULT_TIMEOUT_SECONDS)[0]
            assert readable_sockets, f"command {command_id} got no response"
            queues[readable_sockets[0]].receive_pdu()
        return self.io_queue.responses.pop(command_id)

    def write_sector(self, namespace_id: int, value: bytes) -> int:
        """Fill the first sector with the byte value, and return the status."""
        command_id = self.submit_block_command(WRITE, namespace_id, value * SECTOR_SIZE)
        return self.wait_for_response(command_id).status

    def read_sector(self, namespace_id: int) -> Response:
        return self.wait_for_response(self.submit_block_command(READ, namespace_id))

    def read_namespace_uuid(self, namespace_id: int) -> Optional[str]:
        data = self._execute_admin_command(IDENTIFY, namespace_id, (3,), 4096).data
        return str(uuid.UUID(bytes=data[4:20])) if data else None

    def disconnect(self) -> None:
        """Shut the controller down in order, as `nvme disconnect` does."""
        self.io_queue.socket.close()
        self._set_configuration(1 | 1 << 14)
        self.drop_connections()

    def drop_connections(self) -> None:
        self.io_queue.socket.close()
        self._admin.socket.close()

    def _connect_queue(self, queue: Queue, queue_id: int, controller_id: int) -> int:
        data = struct.pack("<16sH238x256s256s256x", self._host_identifier, controller_id,
                           *self._nqns)
        response = queue.wait_for_response(
            queue.submit_command(FABRICS, 1, (queue_id << 16, 127), data))
        if response.status == CONTROLLER_BUSY:
            queue.socket.close()
            raise ConnectionRefusedError("the controller accepts no path yet")
        assert response.status == SUCCESS, f"Connect failed with status {response.status:#x}"
        return response.result & 0xFFFF

    def _set_configuration(self, value: int) -> None:
        assert self._execute_admin_command(FABRICS, 0, (0, 0x14, value)).status == SUCCESS

    def _execute_admin_command(self, opcode: int, namespace_id: int = 0,
                               dwords: tuple[int, ...] = (), read_size: int = 0) -> Response:
        return self._admin.wait_for_response(
            self._admin.submit_command(opcode, namespace_id, dwords, read_size=read_size))


def wait_for_path(address: str, subsystem_nqn: str, host_nqn: str, **options: Any) -> NvmePath:
    def try_connect() -> Optional[NvmePath]:
        try:
            return NvmePath(address, subsystem_nqn, host_nqn, **options)
        except ConnectionError:
            return None

    return wait_until(try_connect, f"{address} accepts a path")


class NvmeInitiator:
    """A registered host whose NQN alone is accepted. It uses the home pool of pair0-a."""

    def __init__(self, cluster: Cluster, name: str, *volumes: str) -> None:
        self.nqn = f"nqn.2027-01.test:{name}"
        cluster.run("host", "create", name, "--nqn", self.nqn, "--allow-nqn-alone",
                    "--output", cluster.directory.parent / f"{name}.toml")
        for volume in volumes:
            cluster.run("volume", "map", volume, name)
        self._subsystem = cluster.run_json("nvme", "list")["subsystems"][0]

    def connect_path(self, controller: str, **options: Any) -> NvmePath:
        """Retry until the controller accepts the path. options go to NvmePath."""
        address = self._subsystem["addresses"][CONTROLLERS.index(controller)]
        return wait_for_path(address, self._subsystem["nqn"], self.nqn, **options)

    def connect_path_once(self, controller: str, **options: Any) -> NvmePath:
        address = self._subsystem["addresses"][CONTROLLERS.index(controller)]
        return NvmePath(address, self._subsystem["nqn"], self.nqn, **options)


def get_namespace_id(cluster: Cluster, volume: str) -> int:
    return int(cluster.run_json("nvme", "device", volume)["nsid"])

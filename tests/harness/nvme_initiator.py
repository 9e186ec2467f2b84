"""A minimal NVMe/TCP initiator that does only what a test tells it to."""

import base64
import dataclasses
import hashlib
import hmac
import selectors
import socket
import struct
import tomllib
import uuid
from typing import Any, Optional, Sequence

from harness.cluster import CONTROLLERS, Cluster
from harness.nvme_tls import TlsKey, derive_tls_key
from harness.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

# Opcodes.
FLUSH, WRITE, READ, COMPARE = 0x00, 0x01, 0x02, 0x05
RESERVATION_REGISTER = 0x0D
GET_LOG_PAGE, IDENTIFY, SET_FEATURES, EVENT_REQUEST, FABRICS = 0x02, 0x06, 0x09, 0x0C, 0x7F
# Statuses, with Do Not Retry in bit 14.
SUCCESS, CONTROLLER_BUSY, ANA_INACCESSIBLE = 0, 0x181, 0x302
INVALID_FIELD, INVALID_NAMESPACE, WRITE_PROTECTED, ACCESS_DENIED = 0x4002, 0x400B, 0x4020, 0x4286
RESERVATION_CONFLICT, UNRECOVERED_READ_ERROR = 0x4083, 0x4281
COMPARE_FAILURE, FAILED_FUSED_COMMAND = 0x4285, 0x4009
INVALID_OPCODE, INVALID_HOST = 0x4001, 0x4184

FUSED_FIRST, FUSED_SECOND = 1, 2
SECTOR_SIZE = 512
DISCOVERY_NQN = "nqn.2014-08.org.nvmexpress.discovery"
AUTHENTICATION_REQUIRED_FLAG = 1 << 17
CONNECT_DATA = struct.Struct("<16sH238x256s256s256x")


@dataclasses.dataclass
class Response:
    status: int
    result: int
    data: bytes


class Queue:
    def __init__(self, address: str, source_host: str = "",
                 tls_key: Optional[TlsKey] = None) -> None:
        host, port = address.split(":")
        if tls_key:
            self.socket = tls_key.connect_socket(address)
            self.socket.settimeout(DEFAULT_TIMEOUT_SECONDS)
        else:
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

    def execute_command(self, *arguments: Any, **options: Any) -> Response:
        return self.wait_for_response(self.submit_command(*arguments, **options))

    def authenticate(self, secret: str, subsystem_nqn: bytes, host_nqn: bytes) -> None:
        """Run DH-HMAC-CHAP with ffdhe2048. The private key is 1, so this end computes no power."""
        def exchange_messages(message: bytes) -> bytes:
            sent = self.execute_command(FABRICS, 5, (0xE9010100, len(message)), message)
            assert sent.status == SUCCESS
            return self.execute_command(FABRICS, 6, (0xE9010100, 4096), read_size=4096).data

        message = exchange_messages(struct.pack("<6x6BB29xB29x", 0, 1, 1, 0, 1, 1, 1, 1))
        sequence_number, challenge, shared_secret = struct.unpack_from("4s32s256s", message, 12)
        response = hmac.digest(
            base64.b64decode(secret.split(":")[2])[:-4],
            hmac.digest(hashlib.sha256(shared_secret).digest(), challenge, "sha256")
            + sequence_number + b"\0\0\0HostHost" + host_nqn + b"\0" + subsystem_nqn, "sha256")
        result = exchange_messages(struct.pack("<BB4xB3xH4x32s32x256s", 1, 2, 32, 256, response,
                                               (2).to_bytes(256, "big")))
        assert result.startswith(b"\x01\x03"), f"DH-HMAC-CHAP failed with explanation {result[7]}"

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
    """An association. Block commands use the first of its I/O queues."""

    def __init__(self, address: str, subsystem_nqn: str, host_nqn: str,
                 host_identifier: bytes = b"", source_host: str = "", secret: str = "",
                 queue_count: int = 1, keep_alive_timeout_ms: int = 0,
                 tls_key: Optional[TlsKey] = None) -> None:
        self._host_identifier = host_identifier
        self._nqns = (subsystem_nqn.encode(), host_nqn.encode())
        self._secret = secret
        self._keep_alive_timeout_ms = keep_alive_timeout_ms
        self._admin = Queue(address, source_host, tls_key)
        self.controller_id = self._connect_queue(self._admin, 0, 0xFFFF)
        self._set_configuration(1)
        self._execute_admin_command(SET_FEATURES, dwords=(0x07, (queue_count - 1) * 0x10001))
        # Like Linux, it opens all connections before it sends the first Connect.
        self.io_queues = [Queue(address, source_host, tls_key) for _ in range(queue_count)]
        self.io_queue = self.io_queues[0]
        for queue_id, queue in enumerate(self.io_queues, 1):
            self._connect_queue(queue, queue_id, self.controller_id)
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
            with selectors.PollSelector() as selector:
                for queue in (self._admin, self.io_queue):
                    selector.register(queue.socket, selectors.EVENT_READ, queue)
                events = selector.select(DEFAULT_TIMEOUT_SECONDS)
            assert events, f"command {command_id} got no response"
            events[0][0].data.receive_pdu()
        return self.io_queue.responses.pop(command_id)

    def write_sector(self, namespace_id: int, value: bytes) -> int:
        """Fill the first sector with the byte value, and return the status."""
        command_id = self.submit_block_command(WRITE, namespace_id, value * SECTOR_SIZE)
        return self.wait_for_response(command_id).status

    def read_sector(self, namespace_id: int) -> Response:
        return self.wait_for_response(self.submit_block_command(READ, namespace_id))

    def list_namespace_ids(self) -> list[int]:
        data = self._execute_admin_command(IDENTIFY, 0, (2,), 4096).data
        return [namespace_id for namespace_id in struct.unpack("<1024I", data) if namespace_id]

    def read_namespace_uuid(self, namespace_id: int) -> Optional[str]:
        data = self._execute_admin_command(IDENTIFY, namespace_id, (3,), 4096).data
        return str(uuid.UUID(bytes=data[4:20])) if data else None

    def identify_namespace(self, namespace_id: int) -> bytes:
        return self._execute_admin_command(IDENTIFY, namespace_id, (0,), 4096).data

    def read_namespace_nguid(self, namespace_id: int) -> bytes:
        return self.identify_namespace(namespace_id)[104:120]

    def register_reservation_key(self, namespace_id: int, key: int) -> int:
        command_id = self.io_queue.submit_command(
            RESERVATION_REGISTER, namespace_id, data=struct.pack("<QQ", 0, key))
        return self.wait_for_response(command_id).status

    def read_log_page(self, page_id: int, size: int) -> bytes:
        dword10 = (size // 4 - 1) << 16 | page_id
        return self._execute_admin_command(GET_LOG_PAGE, dwords=(dword10,), read_size=size).data

    def disconnect(self) -> None:
        """Shut the controller down in order, as `nvme disconnect` does."""
        for queue in self.io_queues:
            queue.socket.close()
        self._set_configuration(1 | 1 << 14)
        self.drop_connections()

    def drop_connections(self) -> None:
        for queue in [*self.io_queues, self._admin]:
            queue.socket.close()

    def encode_connect_data(self, controller_id: int) -> bytes:
        return CONNECT_DATA.pack(self._host_identifier, controller_id, *self._nqns)

    def _connect_queue(self, queue: Queue, queue_id: int, controller_id: int) -> int:
        data = self.encode_connect_data(controller_id)
        response = queue.execute_command(
            FABRICS, 1, (queue_id << 16, 127, self._keep_alive_timeout_ms), data)
        if response.status == CONTROLLER_BUSY:
            queue.socket.close()
            raise ConnectionRefusedError("the controller accepts no path yet")
        assert response.status == SUCCESS, f"Connect failed with status {response.status:#x}"
        if response.result & AUTHENTICATION_REQUIRED_FLAG:
            queue.authenticate(self._secret, *self._nqns)
        return response.result & 0xFFFF

    def _set_configuration(self, value: int) -> None:
        assert self._execute_admin_command(FABRICS, 0, (0, 0x14, value)).status == SUCCESS

    def _execute_admin_command(self, opcode: int, namespace_id: int = 0,
                               dwords: tuple[int, ...] = (), read_size: int = 0) -> Response:
        return self._admin.execute_command(opcode, namespace_id, dwords, read_size=read_size)


def read_discovery_entries(address: str, host_nqn: str, tls_key: Optional[TlsKey]) -> list[bytes]:
    queue = Queue(address, tls_key=tls_key)
    with queue.socket:
        data = CONNECT_DATA.pack(b"", 0xFFFF, DISCOVERY_NQN.encode(), host_nqn.encode())
        assert queue.execute_command(FABRICS, 1, (0, 31), data).status == SUCCESS
        queue.execute_command(FABRICS, 0, (0, 0x14, 1))
        log = queue.execute_command(GET_LOG_PAGE, dwords=(2047 << 16 | 0x70,), read_size=8192).data
    return [log[1024 * index:][:1024] for index in range(1, log[8] + 1)]


def wait_for_path(address: str, subsystem_nqn: str, host_nqn: str, **options: Any) -> NvmePath:
    def try_connect() -> Optional[NvmePath]:
        try:
            return NvmePath(address, subsystem_nqn, host_nqn, **options)
        except ConnectionError:
            return None

    return wait_until(try_connect, f"{address} accepts a path")


class NvmeInitiator:
    """A registered host that uses the home pool of pair0-a. host_options go to `host create`."""

    def __init__(self, cluster: Cluster, name: str, *volumes: str,
                 host_options: Sequence[str] = ("--allow-nqn-alone",),
                 is_registered: bool = False) -> None:
        self.nqn = f"nqn.2027-01.test:{name}"
        self.host_file = cluster.directory.parent / f"{name}.toml"
        if not is_registered:
            cluster.run("host", "create", name, "--nqn", self.nqn, *host_options,
                        "--output", self.host_file)
        self.secret = tomllib.loads(self.host_file.read_text())["host"]["nvme_secret"]
        for volume in volumes:
            cluster.run("volume", "map", volume, name)
        self._cluster = cluster
        self._subsystem = cluster.run_json("nvme", "list")["subsystems"][0]

    def get_address(self, controller: str) -> str:
        return str(self._subsystem["addresses"][CONTROLLERS.index(controller)])

    def derive_tls_key(self, subsystem_nqn: str = "", **options: Any) -> TlsKey:
        """Use the current host file. options go to nvme_tls.derive_tls_key."""
        path = self.host_file.with_suffix(".key")
        dataclasses.replace(self._cluster, host_file=self.host_file).run(
            "nvme", "tls-key", "--output", path)
        return derive_tls_key(path.read_text(), self.nqn, subsystem_nqn or self._subsystem["nqn"],
                              **options)

    def connect_path(self, controller: str, **options: Any) -> NvmePath:
        """Retry until the controller accepts the path. options go to NvmePath."""
        address = self.get_address(controller)
        return wait_for_path(address, self._subsystem["nqn"], self.nqn, **options)

    def connect_path_once(self, controller: str, **options: Any) -> NvmePath:
        return NvmePath(self.get_address(controller), self._subsystem["nqn"], self.nqn, **options)


def get_namespace_id(cluster: Cluster, volume: str) -> int:
    return int(cluster.run_json("nvme", "device", volume)["nsid"])

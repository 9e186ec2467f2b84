"""An asynchronous iSCSI initiator (RFC 7143) that tests script command by command."""

import collections
import dataclasses
import hashlib
import queue
import socket
import struct
import threading
import time
import tomllib
from concurrent.futures import Future
from typing import Any, Optional

from harness.cluster import Cluster
from harness.units import SECTOR_SIZE
from harness.waiting import wait_until

GOOD, CHECK_CONDITION, BUSY, RESERVATION_CONFLICT, TASK_ABORTED = 0, 2, 8, 0x18, 0x40
NOT_READY, UNIT_ATTENTION = 2, 6
RESERVED_TAG = 0xFFFFFFFF
REGISTER, RESERVE, RELEASE, CLEAR, PREEMPT, PREEMPT_AND_ABORT, REGISTER_AND_IGNORE = range(7)
TEST_UNIT_READY = bytes(6)
IQN_PREFIX = "iqn.2027-01.test:"

# The tag, LUN, CDB, data, read size and task attribute.
Command = tuple[int, int, bytes, bytes, int, int]


class TaskFuture(Future[Any]):
    tag: int


def create_iscsi_host(cluster: Cluster, name: str, *options: object) -> "Host":
    cluster.run("host", "create", name, "--iqn", IQN_PREFIX + name,
                "--output", cluster.directory / f"{name}.toml", *options)
    return load_iscsi_host(cluster, name)


def load_iscsi_host(cluster: Cluster, name: str) -> "Host":
    host_file = tomllib.loads((cluster.directory / f"{name}.toml").read_text())
    return Host(cluster, name, IQN_PREFIX + name, host_file["host"]["iscsi_secret"])


@dataclasses.dataclass
class Host:
    cluster: Cluster
    name: str
    iqn: str
    secret: str
    target: str = ""
    portals: tuple[str, ...] = ()

    def find_lun(self, volume: str) -> int:
        entries = self.cluster.run_json("iscsi", "list", "--host", self.name)["luns"]
        [entry] = [entry for entry in entries if entry["volume"] == volume]
        self.target, self.portals = entry["target"], tuple(sorted(entry["portals"]))
        return int(entry["lun"])

    def log_in(self, controller_index: int, timeout: float = 30, **options: Any) -> "Session":
        """Retry until the controller accepts the login. Requires a call of find_lun()."""

        def try_log_in() -> Optional[Session]:
            try:
                return Session(self, controller_index, **options)
            except OSError:
                return None

        return wait_until(try_log_in, f"controller {controller_index} accepts a login", timeout)


@dataclasses.dataclass
class Response:
    status: int
    sense: int = 0  # The key, the code and the qualifier.
    data: bytes = b""
    information: int = 0

    def __repr__(self) -> str:
        return f"status {self.status:#04x}, sense {self.sense:#08x}"

    def is_retryable(self) -> bool:
        return self.status in (BUSY, TASK_ABORTED) or self.sense >> 16 in (
            NOT_READY,
            UNIT_ATTENTION,
        )


def make_block_cdb(opcode: int, first_sector: int, sector_count: int, flags: int = 0) -> bytes:
    return struct.pack(">BBQIH", opcode, flags, first_sector, sector_count, 0)


def encode_lun(lun: int) -> int:
    return (lun if lun < 256 else 0x4000 | lun) << 48


class Session:
    """One session. It answers pings and R2Ts from its own threads, and never reconnects."""

    def __init__(self, host: Host, controller_index: int, isid: Optional[int] = None,
                 source_host: str = "", first_burst_size: int = 262144, segment_size: int = 262144,
                 burst_size: int = 16776192, iqn: Optional[str] = None) -> None:
        address, port = host.portals[controller_index].rsplit(":", 1)
        self.socket = socket.create_connection(
            (address, int(port)), 3, (source_host, 0) if source_host else None
        )
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._input = self.socket.makefile("rb", 1 << 16)
        self._isid = 0x00023D000000 + (controller_index + 1 if isid is None else isid)
        self._first_burst_size = first_burst_size
        self._command_number = self._max_command_number = 1
        self._expected_status_number = self._last_tag = 0
        self._lock = threading.RLock()
        self._tasks: dict[int, tuple[TaskFuture, bytes, list[bytes]]] = {}
        self._unsent_commands: collections.deque[Command] = collections.deque()
        self._output: queue.SimpleQueue[Optional[bytes]] = queue.SimpleQueue()
        self.is_closed = False
        self.answers_pings = self.answers_r2ts = True
        self.withheld_r2ts: list[bytes] = []
        self.asynchronous_message_count = 0
        self.last_receive_time = time.monotonic()
        try:
            self._exchange_keys(
                0x00,
                InitiatorName=iqn or host.iqn,
                TargetName=host.target,
                SessionType="Normal",
                AuthMethod="CHAP",
            )
            keys = self._exchange_keys(0x00, CHAP_A=5)
            proof = hashlib.md5(
                bytes([int(keys["CHAP_I"])])
                + host.secret.encode()
                + bytes.fromhex(keys["CHAP_C"][2:])
            ).hexdigest()
            self._exchange_keys(0x81, CHAP_N=host.name, CHAP_R=f"0x{proof}")
            self._exchange_keys(
                0x87,
                MaxRecvDataSegmentLength=segment_size,
                InitialR2T="No",
                ImmediateData="Yes" if first_burst_size else "No",
                FirstBurstLength=first_burst_size or 512,
                MaxBurstLength=burst_size,
            )
        except OSError:
            self._input.close()
            self.socket.close()
            raise
        self.socket.settimeout(None)
        for function in (self._receive_pdus, self._send_pdus):
            threading.Thread(target=function, daemon=True).start()

    def submit(self, lun: int, cdb: bytes, data: bytes = b"", read_size: int = 0,
               attribute: int = 1) -> TaskFuture:
        """Return a Future with a Response, or with a ConnectionError."""
        future = TaskFuture()
        with self._lock:
            if self.is_closed:
                future.set_exception(ConnectionError("the session has ended"))
                return future
            future.tag = self._add_task(future, data)
            self._unsent_commands.append((future.tag, lun, cdb, data, read_size, attribute))
            self._send_commands()
        return future

    def execute(self, lun: int, cdb: bytes, data: bytes = b"", read_size: int = 0,
                timeout: float = 30) -> Response:
        """Repeat the command after each unit attention."""
        while True:
            response: Response = self.submit(lun, cdb, data, read_size).result(timeout)
            if response.sense >> 16 != UNIT_ATTENTION:
                return response

    def write(self, lun: int, sector: int, data: bytes, **options: Any) -> Response:
        return self.execute(
            lun, make_block_cdb(0x8A, sector, len(data) // SECTOR_SIZE), data, **options
        )

    def read(self, lun: int, sector: int, sector_count: int = 1, **options: Any) -> Response:
        return self.execute(
            lun,
            make_block_cdb(0x88, sector, sector_count),
            read_size=sector_count * SECTOR_SIZE,
            **options,
        )

    def change_reservation(self, lun: int, action: int, key: int = 0, action_key: int = 0,
                           reservation_type: int = 0) -> Response:
        return self.execute(
            lun,
            struct.pack(">BBB2xIB", 0x5F, action, reservation_type, 24, 0),
            struct.pack(">QQ8x", key, action_key),
        )

    def submit_task_function(self, function: int, lun: int = 0,
                             referenced_tag: int = RESERVED_TAG) -> TaskFuture:
        """Return a Future with the response code."""
        future = TaskFuture()
        with self._lock:
            self._send_pdu(
                0x42,
                0x80 | function,
                encode_lun(lun),
                self._add_task(future),
                referenced_tag,
                self._command_number,
            )
        return future

    def submit_ping(self) -> TaskFuture:
        future = TaskFuture()
        with self._lock:
            self._send_pdu(
                0x40, 0x80, 0, self._add_task(future), RESERVED_TAG, self._command_number
            )
        return future

    def log_out(self) -> None:
        future = TaskFuture()
        with self._lock:
            self._send_pdu(0x46, 0x80, 0, self._add_task(future), 0, self._command_number)
        future.result(30)
        self.close()

    def close(self) -> None:
        """Close the connection without a logout."""
        with self._lock:
            if self.is_closed:
                return
            self.is_closed = True
            tasks, self._tasks = self._tasks, {}
        self._output.put(None)
        try:
            self.socket.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        for future, _, _ in tasks.values():
            future.set_exception(ConnectionError("the session has ended"))

    def answer_r2t(self, header: bytes) -> None:
        tag, transfer_tag = struct.unpack_from(">II", header, 16)
        offset, length = struct.unpack_from(">II", header, 40)
        with self._lock:
            if tag in self._tasks:
                self._send_pdu(
                    0x05,
                    0x80,
                    struct.unpack_from(">Q", header, 8)[0],
                    tag,
                    transfer_tag,
                    0,
                    struct.pack(">4xII4x", 0, offset),
                    self._tasks[tag][1][offset:offset + length],
                )

    def _add_task(self, future: TaskFuture, data: bytes = b"") -> int:
        self._last_tag += 1
        self._tasks[self._last_tag] = (future, data, [])
        return self._last_tag

    def _send_commands(self) -> None:
        while self._unsent_commands and self._command_number <= self._max_command_number:
            tag, lun, cdb, data, read_size, attribute = self._unsent_commands.popleft()
            flags = 0x80 | attribute | (0x20 if data else 0x40 if read_size else 0)
            self._send_pdu(
                0x01,
                flags,
                encode_lun(lun),
                tag,
                len(data) or read_size,
                self._command_number,
                cdb,
                data[: self._first_burst_size],
            )
            self._command_number += 1

    def _encode_pdu(self, opcode: int, flags: int, lun_field: int, tag: int, field: int,
                    number: int, rest: bytes = b"", data: bytes = b"") -> bytes:
        return (
            struct.pack(
                ">BB2xIQIIII16s",
                opcode,
                flags,
                len(data),
                lun_field,
                tag,
                field,
                number,
                self._expected_status_number,
                rest,
            )
            + data
            + bytes(-len(data) % 4)
        )

    def _send_pdu(self, *fields: Any) -> None:
        self._output.put(self._encode_pdu(*fields))

    def _send_pdus(self) -> None:
        try:
            while pdu := self._output.get():
                self.socket.sendall(pdu)
        except OSError:
            self.close()

    def _receive_pdu(self) -> tuple[bytes, bytes]:
        header = self._input.read(48)
        size = int.from_bytes(header[5:8], "big")
        data = self._input.read(size + -size % 4)
        if len(header) < 48 or len(data) < size:
            raise ConnectionResetError("the target closed the connection")
        self.last_receive_time = time.monotonic()
        return header, data[:size]

    def _exchange_keys(self, flags: int, **keys: object) -> dict[str, str]:
        text = "".join(f"{key}={value}\0" for key, value in keys.items()).encode()
        self.socket.sendall(self._encode_pdu(0x43, flags, self._isid << 16, 0, 0, 1, b"", text))
        header, data = self._receive_pdu()
        if header[36] != 0:
            raise ConnectionRefusedError(f"the login failed with status {header[36:38].hex()}")
        status_number, _, self._max_command_number = struct.unpack_from(">III", header, 24)
        self._expected_status_number = status_number + 1
        return dict(pair.split("=", 1) for pair in data.decode().split("\0") if pair)

    def _receive_pdus(self) -> None:
        try:
            while True:
                self._handle_pdu(*self._receive_pdu())
        except OSError:
            self.close()
            self._input.close()
            self.socket.close()

    def _handle_pdu(self, header: bytes, data: bytes) -> None:
        opcode = header[0] & 0x3F
        tag, transfer_tag, status_number, _, max_number = struct.unpack_from(">5I", header, 16)
        is_ping = opcode == 0x20 and tag == RESERVED_TAG
        has_status = not is_ping and opcode != 0x31 and (opcode != 0x25 or header[1] & 1)
        with self._lock:
            if has_status:
                self._expected_status_number = status_number + 1
            self._max_command_number = max(self._max_command_number, max_number)
            if is_ping and self.answers_pings:
                self._send_pdu(0x40, 0x80, 0, RESERVED_TAG, transfer_tag, self._command_number)
            elif opcode == 0x31:
                (self.answer_r2t if self.answers_r2ts else self.withheld_r2ts.append)(header)
            elif opcode == 0x32:
                self.asynchronous_message_count += 1
            elif opcode == 0x25 and tag in self._tasks:
                self._tasks[tag][2].append(data)
            self._send_commands()
            task = self._tasks.pop(tag, None) if has_status else None
        if task is None:
            return
        future, _, chunks = task
        if opcode not in (0x21, 0x25):
            future.set_result(header[2])
        elif opcode == 0x21 and data:
            future.set_result(
                Response(
                    header[3],
                    data[4] << 16 | data[14] << 8 | data[15],
                    information=int.from_bytes(data[5:9], "big"),
                )
            )
        else:
            future.set_result(Response(header[3], data=b"".join(chunks)))

"""Cluster set-up, exit statuses and an iSCSI initiator (RFC 7143) for the scripts beside it."""

import collections
import contextlib
import dataclasses
import hashlib
import os
import shutil
import queue
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import Future
from pathlib import Path

import tomllib

from harness.cluster import Cluster
from harness.waiting import wait_until

MIB = 1 << 20
IS_CONTROL = "--control" in sys.argv
BINARY = Path(os.environ.get("PAIRSTORE_BINARY", "build/pairstore")).resolve()
SECTOR_SIZE = 512
GOOD, CHECK_CONDITION, BUSY, RESERVATION_CONFLICT, TASK_ABORTED = 0, 2, 8, 0x18, 0x40
NOT_READY, UNIT_ATTENTION = 2, 6
RESERVED_TAG = 0xFFFFFFFF
REGISTER, RESERVE, RELEASE, CLEAR, PREEMPT, PREEMPT_AND_ABORT, REGISTER_AND_IGNORE = range(7)
TEST_UNIT_READY = bytes(6)


@contextlib.contextmanager
def start_cluster(pair_count=1, pool_size="256M", journal_size="16M", settings=None):
    """Yield a local cluster with journal.sync, in a temporary directory."""
    with tempfile.TemporaryDirectory(prefix="pairstore-") as directory:
        with Cluster(Path(directory) / "cluster", binary=BINARY) as cluster:
            cluster.start(
                "--pairs",
                pair_count,
                pool_size=pool_size,
                journal_size=journal_size,
                settings={"journal.sync": "true", **(settings or {})},
            )
            yield cluster


def list_pair_nodes(pair):
    return [
        f"{pair}-{node}"
        for node in ("a-watchdog", "b-watchdog", "a", "b", "shelf0", "shelf1", "shelf2")
    ]


def replace_pair_disks(cluster, pair):
    """Restart the nodes of pair with empty directories."""
    nodes = list_pair_nodes(pair)
    cluster.run_dev("kill", *nodes[:2])
    cluster.run_dev("kill", *nodes[2:])
    for node in nodes[2:]:
        shutil.rmtree(cluster.directory / node)
    cluster.run_dev("start", *reversed(nodes))


def create_iscsi_host(cluster, name, *options):
    path = cluster.directory / f"{name}.toml"
    iqn = f"iqn.2027-01.test:{name}"
    cluster.run("host", "create", name, "--iqn", iqn, "--output", path, *options)
    return Host(cluster, name, iqn, tomllib.loads(path.read_text())["host"]["iscsi_secret"])


@dataclasses.dataclass
class Host:
    cluster: Cluster
    name: str
    iqn: str
    secret: str
    target: str = ""
    portals: tuple = ()

    def find_lun(self, volume):
        entries = self.cluster.run_json("iscsi", "list", "--host", self.name)["luns"]
        [entry] = [entry for entry in entries if entry["volume"] == volume]
        self.target, self.portals = entry["target"], tuple(sorted(entry["portals"]))
        return entry["lun"]

    def log_in(self, controller_index, timeout=30, **options):
        """Retry until the controller accepts the login. Requires a call of find_lun()."""

        def try_log_in():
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

    def __repr__(self):
        return f"status {self.status:#04x}, sense {self.sense:#08x}"

    def is_retryable(self):
        return self.status in (BUSY, TASK_ABORTED) or self.sense >> 16 in (
            NOT_READY,
            UNIT_ATTENTION,
        )


def make_block_cdb(opcode, first_sector, sector_count, flags=0):
    return struct.pack(">BBQIH", opcode, flags, first_sector, sector_count, 0)


def encode_lun(lun):
    return (lun if lun < 256 else 0x4000 | lun) << 48


class Session:
    """One session. It answers pings and R2Ts from its own threads, and never reconnects."""

    def __init__(
        self,
        host,
        controller_index,
        isid=None,
        source_host="",
        first_burst_size=262144,
        segment_size=262144,
        burst_size=16776192,
        iqn=None,
    ):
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
        self._tasks = {}
        self._unsent_commands = collections.deque()
        self._output = queue.SimpleQueue()
        self.is_closed = False
        self.answers_pings = self.answers_r2ts = True
        self.withheld_r2ts = []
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

    def submit(self, lun, cdb, data=b"", read_size=0, attribute=1):
        """Return a Future with a Response, or with a ConnectionError."""
        future = Future()
        with self._lock:
            if self.is_closed:
                future.set_exception(ConnectionError("the session has ended"))
                return future
            future.tag = self._add_task(future, data)
            self._unsent_commands.append((future.tag, lun, cdb, data, read_size, attribute))
            self._send_commands()
        return future

    def execute(self, lun, cdb, data=b"", read_size=0, timeout=30):
        """Repeat the command after each unit attention."""
        while (
            response := self.submit(lun, cdb, data, read_size).result(timeout)
        ).sense >> 16 == UNIT_ATTENTION:
            pass
        return response

    def write(self, lun, sector, data, **options):
        return self.execute(
            lun, make_block_cdb(0x8A, sector, len(data) // SECTOR_SIZE), data, **options
        )

    def read(self, lun, sector, sector_count=1, **options):
        return self.execute(
            lun,
            make_block_cdb(0x88, sector, sector_count),
            read_size=sector_count * SECTOR_SIZE,
            **options,
        )

    def change_reservation(self, lun, action, key=0, action_key=0, reservation_type=0):
        return self.execute(
            lun,
            struct.pack(">BBB2xIB", 0x5F, action, reservation_type, 24, 0),
            struct.pack(">QQ8x", key, action_key),
        )

    def submit_task_function(self, function, lun=0, referenced_tag=RESERVED_TAG):
        """Return a Future with the response code."""
        future = Future()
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

    def submit_ping(self):
        future = Future()
        with self._lock:
            self._send_pdu(
                0x40, 0x80, 0, self._add_task(future), RESERVED_TAG, self._command_number
            )
        return future

    def log_out(self):
        future = Future()
        with self._lock:
            self._send_pdu(0x46, 0x80, 0, self._add_task(future), 0, self._command_number)
        future.result(30)
        self.close()

    def close(self):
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

    def answer_r2t(self, header):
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

    def _add_task(self, future, data=b""):
        self._last_tag += 1
        self._tasks[self._last_tag] = (future, data, [])
        return self._last_tag

    def _send_commands(self):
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

    def _encode_pdu(self, opcode, flags, lun_field, tag, field, number, rest=b"", data=b""):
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

    def _send_pdu(self, *fields):
        self._output.put(self._encode_pdu(*fields))

    def _send_pdus(self):
        try:
            while pdu := self._output.get():
                self.socket.sendall(pdu)
        except OSError:
            self.close()

    def _receive_pdu(self):
        header = self._input.read(48)
        size = int.from_bytes(header[5:8], "big")
        data = self._input.read(size + -size % 4)
        if len(header) < 48 or len(data) < size:
            raise ConnectionResetError("the target closed the connection")
        self.last_receive_time = time.monotonic()
        return header, data[:size]

    def _exchange_keys(self, flags, **keys):
        text = "".join(f"{key}={value}\0" for key, value in keys.items()).encode()
        self.socket.sendall(self._encode_pdu(0x43, flags, self._isid << 16, 0, 0, 1, b"", text))
        header, data = self._receive_pdu()
        if header[36] != 0:
            raise ConnectionRefusedError(f"the login failed with status {header[36:38].hex()}")
        status_number, _, self._max_command_number = struct.unpack_from(">III", header, 24)
        self._expected_status_number = status_number + 1
        return dict(pair.split("=", 1) for pair in data.decode().split("\0") if pair)

    def _receive_pdus(self):
        try:
            while True:
                self._handle_pdu(*self._receive_pdu())
        except OSError:
            self.close()
            self._input.close()
            self.socket.close()

    def _handle_pdu(self, header, data):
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
                self.answer_r2t(header) if self.answers_r2ts else self.withheld_r2ts.append(header)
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


def run_script(run_case):
    """Run run_case in a new network namespace. It returns (has_bug, message)."""
    if os.environ.get("PAIRSTORE_SCRIPT_NAMESPACE") != "1":
        os.environ["PAIRSTORE_SCRIPT_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        has_bug, message = run_case()
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {str(error).splitlines()[0] if str(error) else repr(error)}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {message}")
    sys.exit(1 if has_bug else 0)

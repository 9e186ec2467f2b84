"""A client of the native protocol. See docs/formats/connection.md and host_protocol.h."""

import contextlib
import functools
import hmac
import itertools
import random
import socket
import struct
import tomllib
from typing import Callable, Iterable, Iterator, NamedTuple, Union

from harness.cluster import Cluster
from harness.tls import Address, connect_with_tls, requires_tls
from harness.waiting import DEFAULT_TIMEOUT_SECONDS

FRAME_HEADER = struct.Struct("<II")
HELLO_FRAME, CHALLENGE_FRAME, CLIENT_PROOF_FRAME, SERVER_PROOF_FRAME, ERROR_FRAME = range(1, 6)
HOST_REQUEST_FRAME, HOST_REPLY_FRAME = 16, 17
HOST_SERVICE = 1
HOST_REQUEST = struct.Struct("<QQQQIII4x")
HOST_REPLY = struct.Struct("<24xB7x")
WRITE_OPCODE, OPEN_SESSION_OPCODE, COMMAND_OPCODE = 2, 4, 5
REQUESTS_PER_BATCH = 64


def encode_frame(frame_type: int, body: bytes) -> bytes:
    return FRAME_HEADER.pack(len(body), frame_type) + body


def encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def encode_field(number: int, value: Union[int, str, bytes]) -> bytes:
    """Encode a protobuf field. An int becomes a varint."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    data = value.encode() if isinstance(value, str) else value
    return encode_varint(number << 3 | 2) + encode_varint(len(data)) + data


def encode_fixed64_field(number: int, value: int) -> bytes:
    return encode_varint(number << 3 | 1) + struct.pack("<Q", value)


class HostRequest(NamedTuple):
    opcode: int
    payload: bytes
    volume_id: int = 0
    offset: int = 0
    length: int = 0

    def encode_frame(self, client_id: int, sequence_number: int, first_unanswered: int) -> bytes:
        header = HOST_REQUEST.pack(client_id, sequence_number, first_unanswered, self.offset,
                                   self.length, self.volume_id, self.opcode)
        return encode_frame(HOST_REQUEST_FRAME, header + self.payload)


class FrameSocket:
    def __init__(self, address: str,
                 connect: Callable[[Address], socket.socket] = socket.create_connection) -> None:
        host, port = address.split(":")
        with connect((host, int(port))) as connection:
            connection.settimeout(DEFAULT_TIMEOUT_SECONDS)
            self.stream = connection.makefile("rwb")

    def __enter__(self) -> "FrameSocket":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stream.close()

    def send_bytes(self, data: bytes) -> None:
        self.stream.write(data)
        self.stream.flush()

    def receive_frame(self, expected_type: int) -> bytes:
        """Skip frames of other types and return the body of the first one of expected_type."""
        while True:
            size, frame_type = FRAME_HEADER.unpack(self.stream.read(FRAME_HEADER.size))
            body = self.stream.read(size)
            if frame_type == expected_type:
                return body

    def authenticate(self, secret: bytes, service: int, node_name: str, pool_name: str,
                     host_name: str = "", credential_id: int = 0) -> None:
        hello = struct.pack("<IBBH32x", 1, service, len(host_name), len(node_name))
        if host_name:
            hello += struct.pack("<Q", credential_id)
        hello += (host_name + node_name + pool_name).encode()
        self.send_bytes(encode_frame(HELLO_FRAME, hello))
        transcript = hello + self.receive_frame(CHALLENGE_FRAME)
        message = b"pairstore handshake" + struct.pack("<I", CLIENT_PROOF_FRAME) + transcript
        self.send_bytes(encode_frame(CLIENT_PROOF_FRAME, hmac.digest(secret, message, "sha256")))
        self.receive_frame(SERVER_PROOF_FRAME)

    def receive_reply(self) -> bytes:
        """Return the payload of the next host reply, which must report success."""
        body = self.receive_frame(HOST_REPLY_FRAME)
        (status,), payload = HOST_REPLY.unpack_from(body), body[HOST_REPLY.size:]
        assert status == 0, f"the request failed with status {status}: {payload!r}"
        return payload


@contextlib.contextmanager
def open_session(
    cluster: Cluster, pool_index: int = 0
) -> Iterator[Callable[[Iterable[HostRequest]], None]]:
    """Yield a function that executes requests in a pool of pair0, which is on its home owner."""
    pair = tomllib.loads(cluster.config_path.read_text())["pairs"][0]
    pool = pair["pools"][pool_index]
    controller = next(node for node in pair["controllers"] if node["name"] == pool["home_owner"])
    host, first_port = controller["address"].split(":")
    secret = (cluster.directory / "secret").read_bytes().strip()
    connect: Callable[[Address], socket.socket] = socket.create_connection
    if requires_tls(cluster):
        connect = functools.partial(connect_with_tls, cluster, controller["name"])
    with FrameSocket(f"{host}:{int(first_port) + pool_index}", connect) as peer:
        peer.authenticate(secret, HOST_SERVICE, controller["name"], pool["name"])
        incarnation = encode_fixed64_field(2, random.getrandbits(64))
        peer.send_bytes(HostRequest(OPEN_SESSION_OPCODE, incarnation).encode_frame(0, 1, 1))
        varint = peer.receive_reply()[1:]
        client_id = sum((byte & 0x7F) << (7 * index) for index, byte in enumerate(varint))
        sequence_numbers = itertools.count(1)

        def execute_requests(requests: Iterable[HostRequest]) -> None:
            numbered_requests = list(zip(requests, sequence_numbers))
            for index in range(0, len(numbered_requests), REQUESTS_PER_BATCH):
                batch = numbered_requests[index:index + REQUESTS_PER_BATCH]
                peer.send_bytes(b"".join(request.encode_frame(client_id, number, batch[0][1])
                                         for request, number in batch))
                for _ in batch:
                    peer.receive_reply()

        yield execute_requests


@contextlib.contextmanager
def open_command_session(
    cluster: Cluster, pool_index: int = 0
) -> Iterator[Callable[[Iterable[bytes]], None]]:
    """Yield a function that applies encoded proto::Command messages through open_session().

    This bypasses the manager, which handles far fewer commands per second.
    """
    with open_session(cluster, pool_index) as execute_requests:
        yield lambda commands: execute_requests(
            HostRequest(COMMAND_OPCODE, command) for command in commands)


def execute_commands(cluster: Cluster, commands: Iterable[bytes], pool_index: int = 0) -> None:
    with open_command_session(cluster, pool_index) as execute:
        execute(commands)

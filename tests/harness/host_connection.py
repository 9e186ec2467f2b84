"""A native connection that uses a registered host's credential."""

import random
import struct
import tomllib
from pathlib import Path
from typing import Any

from harness import native_protocol as protocol
from harness.native_protocol import HostRequest

QUERY_OPCODE = 6


def decode_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Return the value at offset, and the offset after it."""
    value = shift = 0
    while True:
        value |= (data[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
        if data[offset - 1] < 0x80:
            return value, offset


def decode_fields(data: bytes) -> dict[int, Any]:
    """Return the last value of each protobuf field, by number. Only a varint becomes an int."""
    fields: dict[int, Any] = {}
    offset = 0
    while offset < len(data):
        key, offset = decode_varint(data, offset)
        if key & 7 == 0:
            fields[key >> 3], offset = decode_varint(data, offset)
            continue
        if key & 7 == 2:
            size, offset = decode_varint(data, offset)
        else:
            size = struct.calcsize("<Q" if key & 7 == 1 else "<I")
        fields[key >> 3], offset = data[offset:offset + size], offset + size
    return fields


class HostConnection(protocol.FrameSocket):
    """A session in the first pool of a pair, which is on its home owner."""

    def __init__(self, host_file_path: Path, pair_index: int = 0) -> None:
        host_file = tomllib.loads(host_file_path.read_text())
        pair, credential = host_file["pairs"][pair_index], host_file["host"]
        controller = pair["controllers"][0]
        super().__init__(controller["address"])
        self.authenticate(credential["secret"].encode(), protocol.HOST_SERVICE, controller["name"],
                          pair["pools"][0]["name"], credential["name"],
                          int(credential["credential_id"], 16))
        incarnation = protocol.encode_fixed64_field(2, random.getrandbits(64))
        request = HostRequest(protocol.OPEN_SESSION_OPCODE, incarnation)
        self.send_bytes(request.encode_frame(0, 1, 1))
        self.client_id = decode_fields(self.receive_reply())[1]
        self.sequence_number = 0

    def execute_request(self, opcode: int, payload: bytes) -> tuple[int, bytes]:
        """Return the status code and the payload of the reply."""
        self.sequence_number += 1
        self.send_bytes(HostRequest(opcode, payload).encode_frame(
            self.client_id, self.sequence_number, self.sequence_number))
        body = self.receive_frame(protocol.HOST_REPLY_FRAME)
        return protocol.HOST_REPLY.unpack_from(body)[0], body[protocol.HOST_REPLY.size:]

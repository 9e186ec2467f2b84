"""Hourly group snapshots of many volumes in the first pool, and their expected contents."""

import contextlib
import dataclasses
import random
import tomllib
from typing import Any, Iterable, Iterator

from harness import native_protocol as protocol
from harness.cluster import SHELVES, Cluster
from harness.journal_loss import lose_journals
from harness.native_protocol import encode_field
from harness.snapshot_history import encode_snapshot_creation, encode_volume_creation

BLOCK_SIZE = 4096
# The history's blocks are in different chunks, and after the range that a load may use.
FIRST_OFFSET, BLOCK_STRIDE, BLOCK_COUNT = 1 << 20, 1 << 18, 8
VOLUME_SIZE = 1 << 30
READ_OPCODE, WRITE_OPCODE, QUERY_OPCODE = 1, 2, 6


def decode_varint(data: bytes) -> tuple[int, bytes]:
    """Return the value and the remaining data."""
    size = next(index for index, byte in enumerate(data) if byte < 0x80) + 1
    return sum((byte & 0x7F) << (7 * index) for index, byte in enumerate(data[:size])), data[size:]


@dataclasses.dataclass
class PoolSession:
    """Sends one request at a time."""

    peer: protocol.FrameSocket
    client_id: int = 0
    sequence_number: int = 0

    def submit_request(self, opcode: int, payload: bytes = b"", volume_id: int = 0, offset: int = 0,
                       length: int = 0) -> None:
        self.sequence_number += 1
        request = protocol.HostRequest(opcode, payload, volume_id, offset, length)
        self.peer.send_bytes(
            request.encode_frame(self.client_id, self.sequence_number, self.sequence_number))

    def send_request(self, opcode: int, payload: bytes = b"", volume_id: int = 0, offset: int = 0,
                     length: int = 0) -> bytes:
        self.submit_request(opcode, payload, volume_id, offset, length)
        return self.peer.receive_reply()

    def execute_command(self, command: bytes) -> None:
        self.send_request(protocol.COMMAND_OPCODE, command)

    def fetch_volume_id(self, name: str) -> int:
        result = self.send_request(QUERY_OPCODE, encode_field(1, name))
        assert result[:1] == b"\x0a", f"{name} does not exist"
        return decode_varint(decode_varint(result[1:])[1][1:])[0]  # volumes[0].id


@contextlib.contextmanager
def open_session(cluster: Cluster, closes_session: bool = True) -> Iterator[PoolSession]:
    pair = tomllib.loads(cluster.config_path.read_text())["pairs"][0]
    pool = cluster.wait_for_pools(pair["pools"][0]["home_owner"], state="online")[0]
    controller = next(node for node in pair["controllers"] if node["name"] == pool["current_owner"])
    with protocol.FrameSocket(controller["address"]) as peer:
        secret = (cluster.directory / "secret").read_bytes().strip()
        peer.authenticate(secret, protocol.HOST_SERVICE, controller["name"], pool["name"])
        session = PoolSession(peer)
        incarnation = protocol.encode_fixed64_field(2, random.getrandbits(64))
        grant = session.send_request(protocol.OPEN_SESSION_OPCODE, incarnation)
        session = PoolSession(peer, client_id=decode_varint(grant[1:])[0])
        yield session
        if closes_session:
            session.execute_command(encode_field(2, b""))


class HourlySnapshots:
    def __init__(self, cluster: Cluster, volume_count: int, state: Any = None) -> None:
        """Create the volumes, or continue from the state that export_state() has returned."""
        self.cluster = cluster
        self.volumes = [f"volume{index:03}" for index in range(volume_count)]
        self.hour_count = 0
        self._random = random.Random(1)
        self._write_hours: dict[tuple[str, int], list[int]] = {}  # By volume and block index.
        if state is not None:
            self.hour_count, self._volume_ids, writes = state
            self._write_hours = {(volume, index): hours for volume, index, hours in writes}
            return
        with open_session(cluster) as session:
            for volume in self.volumes:
                session.execute_command(encode_volume_creation(volume, VOLUME_SIZE))
            self._volume_ids = {name: session.fetch_volume_id(name) for name in self.volumes}
            for volume in self.volumes:
                self._write_block(session, volume, 0)
        cluster.run("catalog", "rebuild")

    def export_state(self) -> object:
        writes = [(*key, hours) for key, hours in self._write_hours.items()]
        return self.hour_count, self._volume_ids, writes

    @staticmethod
    def get_snapshot_name(hour: int) -> str:
        return f"hourly-{hour:05}"

    def add_hours(self, hour_count: int, writes_per_hour: int = 8) -> None:
        """Bypass the manager, which takes far longer than the pool."""
        with open_session(self.cluster) as session:
            for _ in range(hour_count):
                for _ in range(writes_per_hour):
                    self._write_block(session, self._random.choice(self.volumes),
                                      self._random.randrange(BLOCK_COUNT))
                name = self.get_snapshot_name(self.hour_count)
                session.execute_command(
                    encode_snapshot_creation(name, self.volumes, 3600 * self.hour_count))
                self.hour_count += 1

    def verify_snapshots(self, hours: Iterable[int]) -> int:
        """Compare the history's blocks in all snapshots of these hours, and return their count."""
        verified_count = 0
        with open_session(self.cluster) as session:
            for hour in hours:
                for volume in self.volumes:
                    name = f"{volume}@{self.get_snapshot_name(hour)}"
                    volume_id = session.fetch_volume_id(name)
                    for index in range(BLOCK_COUNT):
                        block = session.send_request(
                            READ_OPCODE, b"", volume_id, self._get_offset(index), BLOCK_SIZE)
                        assert block == self._get_block(volume, index, hour), f"{name}, {index}"
                        verified_count += 1
        return verified_count

    @staticmethod
    def _get_offset(block_index: int) -> int:
        return FIRST_OFFSET + block_index * BLOCK_STRIDE

    def _get_block(self, volume: str, block_index: int, hour: int) -> bytes:
        hours = [past for past in self._write_hours.get((volume, block_index), []) if past <= hour]
        if not hours:
            return bytes(BLOCK_SIZE)
        return random.Random(f"{volume} {block_index} {hours[-1]}").randbytes(16) * 256

    def _write_block(self, session: PoolSession, volume: str, block_index: int) -> None:
        self._write_hours.setdefault((volume, block_index), []).append(self.hour_count)
        session.send_request(WRITE_OPCODE, self._get_block(volume, block_index, self.hour_count),
                             self._volume_ids[volume], self._get_offset(block_index), BLOCK_SIZE)


def cut_power(cluster: Cluster) -> None:
    """Kill the first pair, lose both journals and start it again. Needs journal.sync."""
    lose_journals(cluster, further_nodes=SHELVES)
    cluster.run_dev("up")

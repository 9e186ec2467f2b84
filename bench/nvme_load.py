"""A paced, verifying NVMe/TCP host for one volume."""

import collections
import random
import select
import time

from aged_pair import BLOCK_SIZE
from harness.nvme_initiator import READ, SECTOR_SIZE, SUCCESS, WRITE, Queue

QUEUE_DEPTH = 64
RANDOM_DATA_SIZE = 16 << 20
SCATTER_MULTIPLIER = 2_654_435_761  # A prime, so it permutes the blocks.


def run_nvme_load(queue: Queue, namespace_id: int, block_count: int, requests_per_second: float,
                  duration_seconds: float) -> float:
    """Send equally many skewed reads and writes, and return the writes per second.

    Reads of blocks that this load has written are verified. A block has one command at a time.
    """
    random_data = random.randbytes(RANDOM_DATA_SIZE + BLOCK_SIZE)
    data_offsets: dict[int, int] = {}  # In random_data, of each block's last write.
    commands: dict[int, tuple[int, int]] = {}  # The opcode and the block, by command ID.
    busy_blocks: set[int] = set()
    completed_counts: collections.Counter[int] = collections.Counter()

    def get_data(block: int) -> bytes:
        return random_data[data_offsets[block]:data_offsets[block] + BLOCK_SIZE]

    def submit_command() -> None:
        block = int(random.random() ** 4 * block_count) * SCATTER_MULTIPLIER % block_count
        while block in busy_blocks:
            block = (block + 1) % block_count
        busy_blocks.add(block)
        sector = block * BLOCK_SIZE // SECTOR_SIZE
        dwords = (sector & 0xFFFFFFFF, sector >> 32, BLOCK_SIZE // SECTOR_SIZE - 1)
        if random.getrandbits(1):
            data_offsets[block] = random.randrange(RANDOM_DATA_SIZE)
            commands[queue.submit_command(WRITE, namespace_id, dwords, get_data(block))] = (
                WRITE, block)
        else:
            commands[queue.submit_command(READ, namespace_id, dwords, read_size=BLOCK_SIZE)] = (
                READ, block)

    def receive_pdu() -> None:
        queue.receive_pdu()
        while queue.responses:
            command_id, response = queue.responses.popitem()
            opcode, block = commands.pop(command_id)
            assert response.status == SUCCESS, f"block {block}: status {response.status:#x}"
            if opcode == READ and block in data_offsets:
                assert response.data == get_data(block), f"block {block} lacks its last write"
            busy_blocks.remove(block)
            completed_counts[opcode] += 1

    start_time = next_time = time.monotonic()
    while (now := time.monotonic()) < start_time + duration_seconds:
        while next_time <= now and len(commands) < QUEUE_DEPTH:
            submit_command()
            next_time += random.expovariate(requests_per_second)
        if len(commands) == QUEUE_DEPTH or select.select([queue.socket], [], [],
                                                         next_time - now)[0]:
            receive_pdu()
    while commands:
        receive_pdu()
    return completed_counts[WRITE] / (time.monotonic() - start_time)

# Known issue: shows in some runs.
"""No earlier attempt applies after its retry has completed, however late it arrives.

The packets of one of a host's two I/O queues are lost. The host writes A on that queue, retries A
on the other, writes B, and sends over 4,096 writes to other sectors. TCP then retransmits the
original A, and the target applies it, which undoes B. --control leaves those further writes out.
"""

import contextlib
from pathlib import Path

from harness.nvme_initiator import SECTOR_SIZE, SUCCESS, WRITE, NvmeInitiator, get_namespace_id
from harness.packet_filter import drop_packets
from harness.reproducer import IS_CONTROL, Verdict, run_scenario, start_cluster

BATCH_SIZE = 100
BATCH_COUNT = 42


def run_writes(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    with start_cluster(directory=directory, pool_size="512M", journal_size="32M") as cluster:
        cluster.create_volume("data", "4M")
        path = NvmeInitiator(cluster, "db1", "data").connect_path("pair0-a", queue_count=2)
        namespace_id = get_namespace_id(cluster, "data")
        abandoned_queue = path.io_queues[1]
        assert path.write_sector(namespace_id, b"0") == SUCCESS
        with drop_packets(f"tcp sport {abandoned_queue.socket.getsockname()[1]}"):
            original_id = abandoned_queue.submit_command(WRITE, namespace_id,
                                                         data=b"A" * SECTOR_SIZE)
            for value in (b"A", b"B"):
                assert path.write_sector(namespace_id, value) == SUCCESS
            for _ in range(0 if IS_CONTROL else BATCH_COUNT):
                command_ids = [
                    path.io_queue.submit_command(WRITE, namespace_id, (8 * (1 + index),),
                                                 b"X" * SECTOR_SIZE) for index in range(BATCH_SIZE)]
                for command_id in command_ids:
                    assert path.wait_for_response(command_id).status == SUCCESS
        status = abandoned_queue.wait_for_response(original_id).status
        value = path.read_sector(namespace_id).data[:1]
        return value != b"B", f"the original had status {status:#x}; the sector holds {value!r}"


run_scenario(run_writes)

"""A retry on another queue of one association does not undo another host's write.

db1 writes A to a shared volume on a queue whose packets to the host are lost, so the target still
sees that queue open. db2 reads A and writes B. db1 then retries its write on its other queue, and
db2 reads A again.

--control loses no packet, so the second write of A is a new one, and must be applied.
--unread-completion loses no packet either, but db1 never reads the first write's completion.
"""

import contextlib
import sys
from pathlib import Path

from nvme_support import IS_CONTROL, Verdict, run_case, start_cluster

from harness.nvme_initiator import SUCCESS, WRITE, NvmeInitiator, get_namespace_id
from harness.waiting import wait_until
from reproducers.admitted.known_case_support import SECTOR_SIZE, drop_packets


def run_writes(directory: Path) -> Verdict:
    with start_cluster(directory) as cluster:
        cluster.run("volume", "create", "data", "--size", "4M", "--controller", "pair0-a",
                    "--shared")
        paths = []
        for name in ("db1", "db2"):
            host = NvmeInitiator(cluster, name)
            cluster.run("volume", "map", "data", name, "--allow-duplicate-writes")
            paths.append(host.connect_path("pair0-a", queue_count=2))
        namespace_id = get_namespace_id(cluster, "data")

        def read_value() -> bytes:
            return paths[1].read_sector(namespace_id).data[:1]

        queue = paths[0].io_queues[1]
        rule = f"tcp dport {queue.socket.getsockname()[1]}"
        is_lossless = IS_CONTROL or "--unread-completion" in sys.argv
        with contextlib.nullcontext() if is_lossless else drop_packets(rule):
            command_id = queue.submit_command(WRITE, namespace_id, data=b"A" * SECTOR_SIZE)
            if IS_CONTROL:
                assert queue.wait_for_response(command_id).status == SUCCESS
            wait_until(lambda: read_value() == b"A", "the first write is applied")
            assert paths[1].write_sector(namespace_id, b"B") == SUCCESS
            status = paths[0].write_sector(namespace_id, b"A")
            value = read_value()
        return (value != (b"A" if IS_CONTROL else b"B"),
                f"the second write of A had status {status:#x}, and the sector holds {value!r}")


run_case(run_writes)

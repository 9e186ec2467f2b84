"""After a takeover, an NVMe host's reads wait for space in a full journal.

The data disks accept almost no writes, and one host fills the journal. A second NVMe host only
reads, and its reads complete at once. Then the owner crashes.

Expected: "reads do not wait for a full journal", so the reader continues within 15 s, as a gateway
does. With --control the journal is not filled.
"""

import contextlib
import socket
import threading
import time
from pathlib import Path

from harness.cluster import SHELVES, STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.nvme_initiator import SUCCESS, WRITE, NvmeInitiator, NvmePath, get_namespace_id
from harness.reproducer import IS_CONTROL, Verdict, run_scenario, start_cluster

MAX_PAUSE_SECONDS = 15
OBSERVATION_SECONDS = 25  # Then the disks recover.


def fill_journal(path: NvmePath, namespace_id: int) -> int:
    """Write until a write waits for 3 s, and return the number of bytes that were written."""
    path.io_queue.socket.settimeout(3)
    for index in range(100_000):
        try:
            path.io_queue.execute_command(WRITE, namespace_id, (index * 8, 0, 7), b"w" * 4096)
        except socket.timeout:
            return index * 4096
    raise AssertionError("the journal has not become full")


def run(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    with start_cluster(directory=directory, pool_size="512M", journal_size="8M",
                       settings=STALL_TOLERANT_SETTINGS) as cluster:
        for name in ("bulk", "records", "other"):
            cluster.create_volume(name, "400M")
        writer = NvmeInitiator(cluster, "writer", "bulk").connect_path("pair0-a")
        reader = NvmeInitiator(cluster, "reader", "records")
        namespace_id = get_namespace_id(cluster, "records")
        paths = [reader.connect_path(name) for name in ("pair0-a", "pair0-b")]
        assert paths[0].write_sector(namespace_id, b"r") == SUCCESS
        with Gateway(cluster, ["other"]) as gateway:
            handle = gateway.connect("other")
            handle.pwrite(b"g" * 512, 0)
            cluster.run_dev("throttle", *SHELVES, "--rate", "1K")
            if not IS_CONTROL:
                print("wrote", fill_journal(writer, get_namespace_id(cluster, "bulk")), "bytes")
            pool = cluster.get_pools("pair0-a")[0]
            print({key: value for key, value in pool.items() if key.startswith("journal_")})
            assert paths[0].read_sector(namespace_id).data == b"r" * 512

            cluster.run_dev("kill", "pair0-a")
            start_time = time.monotonic()
            assert handle.pread(512, 0) == b"g" * 512
            gateway_pause = time.monotonic() - start_time
            cluster.wait_for_pools(state="online", current_owner="pair0-b")
            timer = threading.Timer(
                OBSERVATION_SECONDS, cluster.run_dev, ["throttle", *SHELVES, "--rate", "0"]
            )
            timer.start()
            response = paths[1].read_sector(namespace_id)
            pause = time.monotonic() - start_time
            timer.cancel()
            assert response.data == b"r" * 512
            cluster.run_dev("throttle", *SHELVES, "--rate", "0")
        return (
            pause > MAX_PAUSE_SECONDS,
            f"the NVMe read took {pause:.1f} s, and the gateway's {gateway_pause:.1f} s",
        )


run_scenario(run)

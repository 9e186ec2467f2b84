"""With journal.sync, either controller can take the pool with any journal.

Both controllers crash with a backlog in their journals, and each journal loses every other record
without a reboot. Each controller then copies records from its partner one at a time, over two new
TLS connections each, although the log disks have them all. --control leaves the journals intact.
"""

import mmap
import time

from harness.cluster import CONTROLLERS, SHELF_LOG_SETTINGS, WATCHDOGS
from harness.gateway import Gateway
from harness.journal_file import HEADER_FORMAT
from harness.pairs import throttle_shelves
from harness.pause_writers import RandomWriter
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, run_script, start_cluster
from harness.units import MIB

WRITE_SIZE = 512


def erase_alternate_records(path, parity):
    """The first region is that of pair0-a-pool0. Its ring has not wrapped."""
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as journal:
        offset = next(
            offset
            for offset in range(4096, MIB, 4096)
            if HEADER_FORMAT.unpack_from(journal, offset)[2] == 1
        )
        while (fields := HEADER_FORMAT.unpack_from(journal, offset))[2]:
            lsn, length, record_type = fields[2], fields[7], fields[11]
            if record_type == 3 and lsn % 2 == parity:
                journal[offset:offset + 64] = bytes(64)
            offset += 64 + (0 if record_type == 4 else (length + 63) // 64 * 64)


def check_pause():
    with start_cluster(
        journal_size="512M", pool_size="2G", settings={"tls.mode": "always", **SHELF_LOG_SETTINGS}
    ) as cluster, Gateway(cluster, [cluster.create_volume("data", "2G")]) as gateway:
        throttle_shelves(cluster, "256K")
        writer, deadline = RandomWriter(gateway, "data", WRITE_SIZE,
                                        depth=64), time.monotonic() + 40
        while writer.write_count < 30000 and time.monotonic() < deadline:
            time.sleep(0.2)
        writer.stop()
        writer.thread.join(20)
        cluster.run_dev("pause", *WATCHDOGS, *CONTROLLERS)
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
        throttle_shelves(cluster, "0")
        for parity, controller in enumerate([] if IS_CONTROL else CONTROLLERS):
            erase_alternate_records(cluster.directory / controller / "journal", parity)
        cluster.run_dev("start", *CONTROLLERS, *WATCHDOGS)
        start = time.monotonic()
        while cluster.get_pools()[0]["state"] != "online" and time.monotonic() < start + 60:
            time.sleep(0.2)
        pause, state = time.monotonic() - start, cluster.get_pools()[0]["state"]
        repair_count = cluster.read_logs()["pair0-a"].count("repaired journal record")
    return (
        pause > PAUSE_LIMIT_SECONDS,
        (
            f"the pool is {state} {pause:.1f} s after the restart; {repair_count} records were"
            " repaired one at a time"
        ),
    )


run_script(check_pause)

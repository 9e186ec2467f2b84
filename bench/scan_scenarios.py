"""A backup's scan of a snapshot beside a database on the same volume."""

import time

from aged_pair import BLOCK_SIZE, AgedTestbed
from harness.cluster import JsonObject
from testbed import Figures, kill_home_owner

DATABASE_LOAD: dict[str, object] = {
    "rate": 20_000, "read_fraction": 0.75, "block_size": BLOCK_SIZE, "hosts": 8, "skewed": True,
    "threads": 1}
SCAN_LOAD: dict[str, object] = {
    "read_fraction": 1, "block_size": "1M", "sequential": True, "hosts": 8, "queue_depth": 4,
    "threads": 4}


def run_scan_beside_database(testbed: AgedTestbed, kills_owner: bool) -> Figures:
    volume = testbed.pair.volumes[0]
    testbed.cluster.run("snapshot", "create", "backup", "--volume", volume)
    testbed.cleanup.callback(testbed.cluster.run, "snapshot", "delete", f"{volume}@backup")

    def get_read_p99_ms(report: JsonObject) -> float:
        return float(report["read"]["p99_us"]) / 1000

    alone_ms = get_read_p99_ms(testbed.measure_load(volume, **DATABASE_LOAD))
    scan = testbed.start_load(f"{volume}@backup", **SCAN_LOAD, interval="100ms")
    database = testbed.start_load(volume, **DATABASE_LOAD)
    start_seconds = scan.get_elapsed_seconds()
    time.sleep(testbed.duration_seconds / 2)
    if kills_owner:
        kill_home_owner(testbed)
    time.sleep(testbed.duration_seconds / 2)
    end_seconds = scan.get_elapsed_seconds()
    database_report = database.stop()
    # The database's own scan and read-back slow the scan before and after these intervals.
    intervals = scan.stop()["timeline"][int(10 * start_seconds):int(10 * end_seconds)]
    scanned_bytes = sum(interval["read_count"] for interval in intervals) << 20
    beside_ms = get_read_p99_ms(database_report)
    return {"scan (GB/s)": scanned_bytes / 1e9 / (len(intervals) / 10),
            "database's read p99 beside / alone": beside_ms / alone_ms,
            "database's longest pause (ms)": database_report["longest_pause_ms"],
            "read p99 alone (ms)": alone_ms, "read p99 beside (ms)": beside_ms}


def measure_scan(testbed: AgedTestbed) -> Figures:
    return run_scan_beside_database(testbed, kills_owner=False)


def measure_scan_through_kill(testbed: AgedTestbed) -> Figures:
    return run_scan_beside_database(testbed, kills_owner=True)

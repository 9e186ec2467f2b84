#!/usr/bin/python3
"""Map a large volume on real processes, with data that compresses 62 times, and measure the pool.

It needs about 41 bytes of storage per KiB. The pair is temporary. See docs/benchmarks.md.
"""

import argparse
import array
import concurrent.futures
import contextlib
import functools
import itertools
import random
import re
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Iterator

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from command_line import check_paths, exit_on_failure, parse_positive_integer  # noqa: E402
from harness.cluster import BUILD_DIRECTORY, CONTROLLERS, POOL, Cluster  # noqa: E402
from harness.gateway import Gateway  # noqa: E402
from harness.ports import reserve_ports  # noqa: E402
from harness.redundancy import wait_for_redundancy  # noqa: E402
from harness.waiting import wait_until  # noqa: E402
from speed_scenarios import run_json_command  # noqa: E402

BLOCK_SIZE = 4096
WRITE_SIZE = 8 << 20
WRITER_COUNT = 6
FILL_STEP_SIZE = 1 << 30
SHELF_COUNT = 12
# The fragments, the map and the headroom of 1 TiB need 25 GiB.
DATA_PER_CAPACITY = 36
DATA_PER_MAP_CACHE = 1792
VOLUME = "large"
DISK = f"pair0-shelf0/{POOL}-data0"
JOB_TIMEOUT_SECONDS = 1800


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("size_gib", type=parse_positive_integer, metavar="GIB")
    add("--binary", type=Path, default=BUILD_DIRECTORY / "pairstore")
    add("--directory", type=Path, action="append",
        help="repeat it to spread the shelves; the first also has the journals; default: /dev/shm")
    add("--duration", type=parse_positive_integer, default=20, metavar="SECONDS",
        help="of each random load; default: 20")
    add("--fill-minutes", type=parse_positive_integer, default=600,
        help="stop the fill after this time, and measure what is mapped; default: 600")
    arguments = parser.parse_args()
    arguments.directory = arguments.directory or [Path("/dev/shm")]
    check_paths(parser, [arguments.binary], arguments.directory)
    return arguments


@contextlib.contextmanager
def start_wide_pair(arguments: argparse.Namespace) -> Iterator[Cluster]:
    size_bytes = arguments.size_gib << 30
    with contextlib.ExitStack() as cleanup:
        directories = [
            Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=parent))).resolve()
            for parent in arguments.directory]
        cluster = Cluster(directories[0] / "pair", cleanup.enter_context(reserve_ports()),
                          arguments.binary.resolve(), compression="auto")
        cluster.directory.mkdir()
        for index, directory in zip(range(SHELF_COUNT), itertools.cycle(directories)):
            name = f"pair0-shelf{index}"
            (directory / name).mkdir()
            (cluster.directory / name).symlink_to(directory / name)
        yield cleanup.enter_context(cluster).start(
            f"--shelves={SHELF_COUNT}", "--timeout=2m", journal_size="512M",
            pool_size=f"{size_bytes // DATA_PER_CAPACITY >> 20}M",
            settings={"store.map_cache_size": size_bytes // DATA_PER_MAP_CACHE,
                      "store.read_cache_size": "16M", "shelf.preallocate": "false",
                      "watchdog.hang_timeout": "10s", "detection.peer_timeout": "5s"})


def make_blocks(offset: int, length: int) -> bytearray:
    """Each block starts with its offset."""
    data = bytearray(length)
    memoryview(data).cast("Q")[::BLOCK_SIZE // 8] = memoryview(
        array.array("Q", range(offset + 1, offset + length, BLOCK_SIZE)))
    return data


def write_range(uri: str, size_bytes: int, start_offset: int, deadline: float) -> int:
    """Return the number of bytes written."""
    import nbd

    if time.monotonic() > deadline:
        return 0
    handle = nbd.NBD()
    handle.connect_uri(uri)
    for offset in range(start_offset, start_offset + size_bytes, WRITE_SIZE):
        handle.pwrite(make_blocks(offset, WRITE_SIZE), offset)
    handle.shutdown()
    return size_bytes


def fill_volume(cluster: Cluster, gateway: Gateway, size_bytes: int, max_seconds: int) -> int:
    """Return the size of the prefix that is written."""
    start_time = time.monotonic()
    with concurrent.futures.ProcessPoolExecutor(WRITER_COUNT) as executor:
        writes = [executor.submit(write_range, gateway.get_uri(VOLUME), FILL_STEP_SIZE, offset,
                                  start_time + max_seconds)
                  for offset in range(0, size_bytes, FILL_STEP_SIZE)]
        while concurrent.futures.wait(writes, timeout=60).not_done:
            print(f"  {cluster.get_pool()['logical_bytes'] >> 30} GiB", file=sys.stderr, flush=True)
    sizes = [write.result() for write in writes]
    cluster.wait_for_pool(logical_bytes=sum(sizes))
    print(f"fill: {sum(sizes) >> 30} GiB in {cluster.get_pool()['used_bytes'] >> 20} MiB, at "
          f"{(sum(sizes) >> 20) / (time.monotonic() - start_time):.0f} MiB/s")
    return sum(itertools.takewhile(bool, sizes))


def time_reads(handle: Any, size_bytes: int, count: int) -> list[float]:
    """Verify random blocks, one at a time. Return the milliseconds of each read."""
    durations = []
    for _ in range(count):
        offset = random.randrange(0, size_bytes, BLOCK_SIZE)
        start_time = time.monotonic()
        data = handle.pread(BLOCK_SIZE, offset)
        durations.append(1000 * (time.monotonic() - start_time))
        assert data == make_blocks(offset, BLOCK_SIZE), f"wrong data at offset {offset}"
    return durations


def measure_takeover(cluster: Cluster, handle: Any, size_bytes: int) -> str:
    warm_ms = statistics.median(time_reads(handle, size_bytes, 1000))
    owner = cluster.get_pool()["current_owner"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        kill = executor.submit(cluster.run_dev, "kill", owner)
        durations = []
        while not kill.done():
            durations += time_reads(handle, size_bytes, 1)
    durations += time_reads(handle, size_bytes, 1000)
    pause_index = durations.index(max(durations[:-999]))
    cluster.run_dev("start", owner)
    wait_for_redundancy(cluster)
    return (f"pause {durations[pause_index]:.0f} ms; median read {warm_ms:.2f} ms before it, "
            f"{statistics.median(durations[pause_index + 1:][:100]):.2f} ms for the next 100")


def measure_random_load(gateway: Gateway, size_bytes: int, duration_seconds: int,
                        operation: str) -> str:
    [job] = run_json_command(
        "fio", "--output-format=json", "--ioengine=nbd", "--time_based", "--group_reporting",
        f"--runtime={duration_seconds}", f"--rw=rand{operation}", "--bs=8k", "--iodepth=32",
        "--numjobs=4", "--norandommap", "--randrepeat=0", "--buffer_pattern=0x01",
        f"--size={size_bytes}", f"--name={VOLUME}", f"--uri={gateway.get_uri(VOLUME)}")["jobs"]
    return (f"{job[operation]['iops']:.0f}/s, "
            f"p99 {job[operation]['clat_ns']['percentile']['99.000000'] / 1e6:.1f} ms")


def describe_memory(cluster: Cluster) -> str:
    def read_mebibytes(controller: str) -> int:
        status = Path(f"/proc/{cluster.get_process_id(controller)}/status").read_text()
        return int(re.findall(r"RssAnon:\s*(\d+)", status)[0]) >> 10

    return ", ".join(f"{name} {read_mebibytes(name)} MiB" for name in CONTROLLERS)


def measure_rebuild(cluster: Cluster) -> str:
    cluster.run("disk", "fail", DISK)
    (cluster.directory / f"{DISK}.disk").unlink()
    start_time = time.monotonic()
    cluster.run("disk", "replace", DISK)
    wait_until(lambda: not cluster.get_pool()["rebuild"], "the rebuild ends", JOB_TIMEOUT_SECONDS,
               interval=0.2)
    return f"{time.monotonic() - start_time:.1f} s"


def measure_deletion(cluster: Cluster) -> str:
    # During a giveback, the pool has no owner that could report its logical_bytes.
    cluster.wait_for_pool(JOB_TIMEOUT_SECONDS, state="online", current_owner=CONTROLLERS[0])
    start_time = time.monotonic()
    cluster.run("volume", "delete", VOLUME, "--purge", "--force")
    cluster.wait_for_pool(JOB_TIMEOUT_SECONDS, state="online", logical_bytes=0)
    return f"{time.monotonic() - start_time:.1f} s"


def main() -> None:
    arguments = parse_arguments()
    size_bytes = arguments.size_gib << 30
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[attr-defined]
    with exit_on_failure(), start_wide_pair(arguments) as cluster:
        with Gateway(cluster, [cluster.create_volume(VOLUME, size_bytes)]) as gateway:
            print("memory when empty:", describe_memory(cluster))
            size_bytes = fill_volume(cluster, gateway, size_bytes, 60 * arguments.fill_minutes)
            run_load = functools.partial(
                measure_random_load, gateway, size_bytes, arguments.duration)
            print("random reads:", run_load("read"))
            print("memory:", describe_memory(cluster))
            print("rebuild of one disk:", measure_rebuild(cluster))
            handle = gateway.connect(VOLUME)
            for _ in range(3):
                print("takeover:", measure_takeover(cluster, handle, size_bytes))
            print("random writes:", run_load("write"))
            print("memory:", describe_memory(cluster))
        print("deletion:", measure_deletion(cluster))


if __name__ == "__main__":
    main()

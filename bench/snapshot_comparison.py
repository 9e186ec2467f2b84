#!/usr/bin/python3
"""Time the dirty bitmap of `attach --since` for small changes of a volume with a large map."""

import argparse
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness.cluster import Cluster  # noqa: E402
from harness.gateway import Gateway  # noqa: E402
from harness.ports import reserve_ports  # noqa: E402

BLOCK_BYTES = 4096
# The block map has one ownership entry for this much, however many of its blocks are written.
CHUNK_BYTES = 256 << 10


def write_blocks(cluster: Cluster, block_count: int, stride_bytes: int) -> None:
    with Gateway(cluster, ["data"]) as gateway:
        subprocess.run(["qemu-img", "bench", "-w", "-f", "raw", "--pattern=1", "-d", "64",
                        "-c", str(block_count), "-s", str(BLOCK_BYTES), "-S", str(stride_bytes),
                        gateway.get_uri("data")], check=True, stdout=subprocess.DEVNULL)


def time_bitmap(cluster: Cluster, snapshot: str, base: str, changed_bytes: int) -> float:
    """Return the seconds for which nbdinfo reads the whole bitmap."""
    with Gateway(cluster, [snapshot], "--since", base) as gateway:
        start_time = time.monotonic()
        totals = subprocess.run(
            ["nbdinfo", f"--map=qemu:dirty-bitmap:{base}", "--totals", gateway.get_uri(snapshot)],
            check=True, capture_output=True, text=True).stdout
        seconds = time.monotonic() - start_time
    dirty_lines = [line.split() for line in totals.splitlines() if "dirty" in line]
    assert int(dirty_lines[0][0]) == changed_bytes, totals
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new directory for the cluster")
    parser.add_argument("--size-gib", type=int, default=128, help="of the volume")
    parser.add_argument("--changed-blocks", type=int, nargs="+", default=[128, 1024, 65536])
    arguments = parser.parse_args()
    chunk_count = (arguments.size_gib << 30) // CHUNK_BYTES
    with reserve_ports() as port, Cluster(arguments.directory, port) as cluster:
        cluster.start(pool_size=f"{(chunk_count * BLOCK_BYTES >> 30) + 2}G", journal_size="512M")
        cluster.create_volume("data", f"{arguments.size_gib}G")
        write_blocks(cluster, chunk_count, CHUNK_BYTES)
        cluster.run("snapshot", "create", "data@0")
        for index, block_count in enumerate(arguments.changed_blocks):
            write_blocks(cluster, block_count, chunk_count // block_count * CHUNK_BYTES)
            snapshot = f"data@{index + 1}"
            cluster.run("snapshot", "create", snapshot)
            cluster.wait_for_checkpoint()
            seconds = time_bitmap(cluster, snapshot, str(index), block_count * BLOCK_BYTES)
            print(f"{block_count} scattered blocks: {seconds:.3f} s", flush=True)


if __name__ == "__main__":
    main()

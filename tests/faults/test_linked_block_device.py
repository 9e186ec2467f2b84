"""A shelf's disk that is a symbolic link to a block device."""

import contextlib
import subprocess
from pathlib import Path

import pytest

FLUSH_COUNT_INDEX = 15  # In /sys/block/DEVICE/stat.
WRITE_COUNT = 20


@contextlib.contextmanager
def move_to_loop_device(disk_path):
    image_path = disk_path.rename(disk_path.with_suffix(".image"))
    device_path = Path(subprocess.check_output(["losetup", "--find", "--show", image_path],
                                               text=True).strip())
    try:
        disk_path.symlink_to(device_path)
        yield device_path
    finally:
        subprocess.run(["losetup", "--detach", device_path], check=True)


def count_flushes(device_paths):
    return sum(int(Path("/sys/block", path.name, "stat").read_text().split()[FLUSH_COUNT_INDEX])
               for path in device_paths)


@pytest.mark.cluster_settings({"journal.sync": "true"})
def test_acknowledged_writes_are_flushed_on_two_devices(cluster, start_gateway):
    cluster.create_volume("data")
    cluster.stop()
    with contextlib.ExitStack() as stack:
        device_paths = [stack.enter_context(move_to_loop_device(path))
                        for path in list(cluster.directory.glob("pair0-shelf*/*log*.disk"))]
        stack.callback(cluster.stop)
        cluster.start()
        cluster.run_dev("kill", "pair0-b")  # A survivor logs each write on the shelves.
        cluster.wait_for_pools(current_owner="pair0-a")
        handle = start_gateway("data").connect("data")
        initial_flush_count = count_flushes(device_paths)
        for index in range(WRITE_COUNT):
            handle.pwrite(bytes([index]) * 4096, index * 4096)
        assert count_flushes(device_paths) - initial_flush_count >= 2 * WRITE_COUNT

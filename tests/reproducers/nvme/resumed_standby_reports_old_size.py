"""Identify Namespace never returns a size from before a resize that has completed.

The standby is frozen for about a second, less than a keep-alive timeout. The volume grows from 64
to 128 MiB. The host then sends Identify Namespace on both paths, as `nvme ns-rescan` does. The
standby resumes, and answers successfully with 64 MiB. Linux applies the size that any path reports.
--control resizes the volume before the standby is frozen.
"""

import contextlib
import struct
from pathlib import Path

from harness.nvme_initiator import IDENTIFY, SECTOR_SIZE, NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, Verdict, run_scenario, start_cluster
from harness.waiting import wait_until

NEW_SIZE = 128 << 20


def parse_size(page: bytes) -> int:
    return struct.unpack_from("<Q", page)[0] * SECTOR_SIZE if page else 0


def run_resize(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    with start_cluster(directory=directory, pool_size="512M", journal_size="32M") as cluster:
        cluster.create_volume("records", "64M")
        host = NvmeInitiator(cluster, "db1", "records")
        namespace_id = get_namespace_id(cluster, "records")
        owner_path, standby_path = host.connect_path("pair0-a"), host.connect_path("pair0-b")
        assert owner_path.write_sector(namespace_id, b"1") == 0
        if IS_CONTROL:
            cluster.run("volume", "resize", "records", "--size", NEW_SIZE)
            wait_until(
                lambda: parse_size(standby_path.identify_namespace(namespace_id)) == NEW_SIZE,
                f"the standby reports {NEW_SIZE} bytes")
        cluster.run_dev("pause", "pair0-b")
        if not IS_CONTROL:
            cluster.run("volume", "resize", "records", "--size", NEW_SIZE)
        assert parse_size(owner_path.identify_namespace(namespace_id)) == NEW_SIZE
        command_id = standby_path._admin.submit_command(IDENTIFY, namespace_id, read_size=4096)
        cluster.run_dev("resume", "pair0-b")
        response = standby_path._admin.wait_for_response(command_id)
        size = parse_size(response.data)
        return response.status == 0 and size != NEW_SIZE, (
            f"after the owner had reported {NEW_SIZE} bytes, the standby answered with status "
            f"{response.status:#x} and {size} bytes")


run_scenario(run_resize)

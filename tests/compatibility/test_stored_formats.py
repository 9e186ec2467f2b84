"""Every release must open the clusters that earlier releases have stored.

Each archive is a stopped `dev up` directory, with credentials that protect nothing else. Its
volume "records" had SNAPSHOT_WRITES checkpointed, then the snapshot "before" taken, and then
JOURNAL_WRITES left in the journal. Never regenerate an archive: add one for each new format.
"""

import subprocess
from pathlib import Path

import pytest

VOLUME_SIZE = 2**20
SNAPSHOT_WRITES = {0: b"A" * 65536, 524288: b"B" * 4096}
JOURNAL_WRITES = {512: b"C" * 512, 61440: b"D" * 8192}
# Of the releases 0.1.0, f8caeae and b565d36.
ARCHIVES = ["format-1.tar.xz", "format-2.tar.xz", "format-3.tar.xz"]


def apply_writes(*write_sets):
    contents = bytearray(VOLUME_SIZE)
    for writes in write_sets:
        for offset, data in writes.items():
            contents[offset:offset + len(data)] = data
    return contents


@pytest.mark.parametrize("archive", ARCHIVES)
def test_opens_stored_cluster(unstarted_cluster, start_gateway, archive):
    cluster = unstarted_cluster
    subprocess.run(["tar", "-xf", Path(__file__).with_name(archive), "-C", cluster.directory],
                   check=True)
    cluster.run_dev("up", "--base-port", cluster.base_port)
    gateway = start_gateway("records", "records@before")
    assert gateway.connect("records@before").pread(VOLUME_SIZE, 0) == apply_writes(SNAPSHOT_WRITES)
    assert gateway.connect("records").pread(VOLUME_SIZE, 0) == apply_writes(
        SNAPSHOT_WRITES, JOURNAL_WRITES)

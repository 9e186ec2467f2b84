"""Every release must open the clusters that earlier releases have stored.

Each archive is a stopped `dev up` directory, with credentials that protect nothing else. Its
volume "records" had SNAPSHOT_WRITES checkpointed, then the snapshot "before" taken, and then
JOURNAL_WRITES left in the journal. write_records() is their recipe, with encryption.
"""

import subprocess
from pathlib import Path

from harness.gateway import Gateway
from harness.releases import FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE
from harness.stored_clusters import load_cluster

VOLUME_SIZE = 2**20
SNAPSHOT_WRITES = {0: b"A" * 65536, 524288: b"B" * 4096}
JOURNAL_WRITES = {512: b"C" * 512, 61440: b"D" * 8192}
ARCHIVES = {FIRST_RELEASE: "format-1.tar.xz", SECOND_RELEASE: "format-2.tar.xz",
            THIRD_RELEASE: "format-3.tar.xz"}


def apply_writes(*write_sets):
    contents = bytearray(VOLUME_SIZE)
    for writes in write_sets:
        for offset, data in writes.items():
            contents[offset:offset + len(data)] = data
    return contents


def write_records(released):
    released.start(pool_size="16M", journal_size="4M",
                   settings={"journal.sync": True, "checkpoint.interval": "1h"})
    with Gateway(released, [released.create_volume("records", "1M")]) as gateway:
        handle = gateway.connect("records")
        for offset, data in SNAPSHOT_WRITES.items():
            handle.pwrite(data, offset)
        released.run("snapshot", "create", "records@before")
        released.wait_for_checkpoint()
        for offset, data in JOURNAL_WRITES.items():
            handle.pwrite(data, offset)
    assert released.get_pool()["journal_used_bytes"] > 8192


def test_opens_stored_cluster(unstarted_cluster, start_gateway, release):
    cluster = unstarted_cluster
    if release in ARCHIVES:
        archive_path = Path(__file__).with_name(ARCHIVES[release])
        subprocess.run(["tar", "-xf", archive_path, "-C", cluster.directory], check=True)
    else:
        load_cluster(cluster, release, write_records)
    cluster.run_dev("up", "--base-port", cluster.base_port)
    gateway = start_gateway("records", "records@before")
    assert gateway.connect("records@before").pread(VOLUME_SIZE, 0) == apply_writes(SNAPSHOT_WRITES)
    assert gateway.connect("records").pread(VOLUME_SIZE, 0) == apply_writes(
        SNAPSHOT_WRITES, JOURNAL_WRITES)

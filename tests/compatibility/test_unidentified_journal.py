"""A journal of release 0.1.0 has no UUID, so that of another installation looks outdated."""

import dataclasses
import random

from harness.cluster import Cluster
from harness.disk_files import copy_file, fill_volume, has_contents
from harness.releases import build_release

CONTENTS = random.Random(1).randbytes(2**20)
SIZES = {"pool_size": "32M", "journal_size": "8M"}
HEADER_SIZE = 4096


def test_resync_keeps_the_records_of_a_foreign_journal(unstarted_cluster, tmp_path):
    cluster = unstarted_cluster
    released = dataclasses.replace(cluster, binary=build_release("0.1.0") / "pairstore")
    with Cluster(tmp_path / "foreign", released.base_port, released.binary) as foreign:
        foreign.start(**SIZES)
        fill_volume(foreign, foreign.create_volume("db", size="1M"), CONTENTS[::-1])
    released.start(**SIZES)
    fill_volume(released, released.create_volume("db", size="1M"), CONTENTS)
    # A journal that knows higher epochs than the shelves is refused.
    for controller in ("pair0-a", "pair0-b") * 2:
        released.run("takeover", controller)
        released.run("giveback", controller)
    released.stop()
    journal_path = cluster.directory / "pair0-b" / "journal"
    copy_file(foreign.directory / "pair0-b" / "journal", journal_path)
    # The first region is that of the pool of pair0-a.
    foreign_ring = journal_path.read_bytes()[HEADER_SIZE:journal_path.stat().st_size // 2]

    cluster.run_dev("up", "--timeout", "1s", expected_status=None)
    cluster.wait_for_pools("pair0-a", mirror_state="in_sync")
    assert has_contents(cluster, "db", CONTENTS)
    cluster.stop()
    copy_count = sum(path.read_bytes().startswith(foreign_ring, HEADER_SIZE)
                     for path in journal_path.parent.glob("journal*"))
    assert copy_count == 1

"""A journal of release 0.1.0 has no UUID, so that of another installation looks outdated."""

from harness.cluster import Cluster
from harness.disk_files import fill_volume, has_contents
from harness.releases import FIRST_RELEASE
from harness.stored_clusters import load_cluster, make_pattern

CONTENTS = make_pattern("own", 2**20)
SIZES = {"pool_size": "32M", "journal_size": "8M"}
HEADER_SIZE = 4096


def write_foreign_pool(released):
    released.start(**SIZES)
    fill_volume(released, released.create_volume("db", size="1M"), CONTENTS[::-1])


def write_pool_with_high_epochs(released):
    released.start(**SIZES)
    fill_volume(released, released.create_volume("db", size="1M"), CONTENTS)
    # A journal that knows higher epochs than the shelves is refused.
    for controller in ("pair0-a", "pair0-b") * 2:
        released.run("takeover", controller)
        released.run("giveback", controller)


def test_resync_keeps_the_records_of_a_foreign_journal(unstarted_cluster, tmp_path):
    cluster = unstarted_cluster
    foreign = Cluster(tmp_path / "foreign" / "cluster", cluster.base_port)
    load_cluster(foreign, FIRST_RELEASE, write_foreign_pool)
    load_cluster(cluster, FIRST_RELEASE, write_pool_with_high_epochs)
    journal_path = cluster.directory / "pair0-b" / "journal"
    foreign_journal = bytearray((foreign.directory / "pair0-b" / "journal").read_bytes())
    # The first region is that of the pool of pair0-a.
    ring_end = len(foreign_journal) // 2
    foreign_rings = []
    # The copy of the first journal must neither be overwritten nor block the second resync.
    for last_byte in (1, 2):
        foreign_journal[ring_end - 1] = last_byte
        foreign_rings.append(foreign_journal[HEADER_SIZE:ring_end])
        journal_path.write_bytes(foreign_journal)
        cluster.run_dev("up", "--timeout", "1s", expected_status=None)
        cluster.wait_for_pools("pair0-a", mirror_state="in_sync")
        assert has_contents(cluster, "db", CONTENTS)
        cluster.stop()

    files = [path.read_bytes() for path in journal_path.parent.glob("journal*")]
    for ring in foreign_rings:
        assert sum(contents.startswith(ring, HEADER_SIZE) for contents in files) == 1

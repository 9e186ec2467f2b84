"""Placement when a pool has its limit of volumes and snapshots."""

from harness.cluster import POOL, STALL_TOLERANT_SETTINGS
from harness.native_protocol import encode_field, execute_commands

CREATE_VOLUME_FIELD = 3
CREATE_SNAPSHOT_FIELD = 7
VOLUME_COUNT = 128  # A pool of 64M holds 128 * 128 volumes and snapshots.


def test_placement_passes_over_a_pool_at_its_limit(unstarted_cluster):
    cluster = unstarted_cluster.start(pool_size="64M", settings=STALL_TOLERANT_SETTINGS)
    cluster.create_volume("images", "1G", "pair0-b")
    names = [f"data{index}" for index in range(VOLUME_COUNT)]
    execute_commands(cluster, (
        encode_field(CREATE_VOLUME_FIELD, encode_field(1, name) + encode_field(2, 4096))
        for name in names))
    members = b"".join(encode_field(2, name) for name in names)
    execute_commands(cluster, (
        encode_field(CREATE_SNAPSHOT_FIELD, encode_field(1, f"hour{index}") + members)
        for index in range(VOLUME_COUNT - 1)))

    creation = ("volume", "create", "new", "--size", "1M")
    refusal = cluster.run(*creation, "--controller", "pair0-a", expected_status=1)
    assert f"{POOL}: the pool has its limit" in refusal.stderr
    assert cluster.run_json(*creation)["home_owner"] == "pair0-b"

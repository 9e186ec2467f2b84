"""Documented limits at their values and one past them, under a cap on each node's memory."""

import subprocess
import time

import pytest

from cluster.etcd import write_keys
from harness.api import ApiClient
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.hourly_snapshots import open_session
from harness.native_protocol import (
    COMMAND_OPCODE,
    ERROR_FRAME,
    FRAME_HEADER,
    HOST_REQUEST_FRAME,
    encode_field,
    encode_fixed64_field,
    execute_commands,
)
from harness.snapshot_history import encode_snapshot_creation, encode_volume_creation

MAX_VOLUME_COUNT = 16384
MAX_HOST_COUNT = 16384
MAX_MAPPING_COUNT = 262144
MAX_ENTRY_COUNT = 262144
MAX_VOLUME_SIZE = 1 << 50
MAX_COMMAND_SIZE = 16 << 10
MAX_TRANSFER_SIZE = 256 << 10
SECTOR_SIZE = 512
# Of each process. It counts the stacks of the manager's threads, which are 1 GiB.
MAX_DATA_SEGMENT_SIZE = 3 << 30
READ_OPCODE, WRITE_OPCODE, ZERO_OPCODE, QUERY_OPCODE, MAP_OPCODE = 1, 2, 3, 6, 8


@pytest.fixture(autouse=True)
def limit_memory(unstarted_cluster):
    libraries = subprocess.check_output(["ldd", unstarted_cluster.binary], text=True)
    if "libmimalloc" in libraries:  # A sanitizer's allocator maps terabytes.
        unstarted_cluster.command_prefix = ("prlimit", f"--data={MAX_DATA_SEGMENT_SIZE}")


def make_name(prefix, index):
    """Return a name of the maximum length."""
    return f"{prefix}{index:062}"


def encode_host(index):
    return (encode_field(1, make_name("h", index)) + encode_field(2, 1)
            + encode_fixed64_field(3, index + 1) + encode_fixed64_field(4, index + 1))


def create_volumes(cluster, volume_count):
    execute_commands(cluster, (
        encode_field(3, encode_field(1, make_name("v", index)) + encode_field(2, 4096))
        for index in range(volume_count)))


def map_volumes(cluster, volume_count, host_count):
    """Map each of the first volume_count volumes to each of the first host_count hosts."""
    hosts = [encode_field(4, encode_field(1, encode_host(index))) for index in range(host_count)]
    volumes = [encode_field(9, make_name("v", index)) for index in range(volume_count)]
    execute_commands(
        cluster, (encode_field(40, host + volume) for host in hosts for volume in volumes))


def expect_refusal(cluster, expected_message, *arguments):
    assert expected_message in cluster.run(*arguments, expected_status=1).stderr


def iterate_recoveries(cluster):
    """Yield at once, after a takeover, and after a resync and a restart of all nodes."""
    yield
    cluster.wait_for_pools(mirror_state="in_sync", takeover_possible=True)
    cluster.run_dev("kill", "pair0-a")
    yield
    cluster.run_dev("start", "pair0-a")
    cluster.wait_for_pools(mirror_state="in_sync", journal_used_bytes=0)
    cluster.stop()
    cluster.run_dev("up")
    yield


@pytest.mark.cluster_settings(STALL_TOLERANT_SETTINGS)
def test_volume_limit(cluster):
    create_volumes(cluster, MAX_VOLUME_COUNT)
    volume = make_name("v", 0)
    cluster.run("catalog", "rebuild")
    cluster.run("snapshot", "create", "extra", "--volume", volume)  # It has another limit.
    for _ in iterate_recoveries(cluster):
        for arguments in [
            ("volume", "create", "extra", "--size", "1M", "--controller", "pair0-a"),
            ("volume", "clone", "extra", "--from", volume),
        ]:
            expect_refusal(cluster, f"limit of {MAX_VOLUME_COUNT} volumes", *arguments)
        assert len(cluster.run_json("volume", "list")["volumes"]) == MAX_VOLUME_COUNT


@pytest.mark.cluster_settings(STALL_TOLERANT_SETTINGS)
def test_limit_of_one_hosts_mappings(cluster):
    create_volumes(cluster, MAX_VOLUME_COUNT)
    map_volumes(cluster, MAX_VOLUME_COUNT, 1)
    volume = make_name("v", 0)
    execute_commands(cluster, [encode_snapshot_creation("extra", [volume], 0)])
    mapping = encode_field(4, encode_field(1, encode_host(0))) + encode_field(9, f"{volume}@extra")
    with pytest.raises(AssertionError, match=f"limit of {MAX_VOLUME_COUNT} mapped volumes"):
        execute_commands(cluster, [encode_field(40, mapping)])


@pytest.mark.cluster_settings(STALL_TOLERANT_SETTINGS)
def test_mapping_limit(cluster):
    volume_count, host_count = 2048, MAX_MAPPING_COUNT // 2048
    create_volumes(cluster, volume_count)
    cluster.run("catalog", "rebuild")
    ApiClient(cluster).send_request("POST", "/v1/hosts", {"name": "extra"})
    map_volumes(cluster, volume_count, host_count)
    for _ in iterate_recoveries(cluster):
        expect_refusal(
            cluster, f"limit of {MAX_MAPPING_COUNT}", "volume", "map", make_name("v", 0), "extra")
    listing = cluster.run_json("volume", "list")["volumes"]
    assert [len(volume["hosts"]) for volume in listing] == [host_count] * volume_count


@pytest.mark.cluster_settings(STALL_TOLERANT_SETTINGS)
def test_move_keeps_mappings_that_exceed_one_command(cluster):
    create_volumes(cluster, 2)
    cluster.run("catalog", "rebuild")
    map_volumes(cluster, 2, 230)
    map_volumes(cluster, 1, 250)
    for index, host_count in enumerate((250, 230)):
        volume = make_name("v", index)
        cluster.run("volume", "move", volume, "--to", "pair0-b")
        report = cluster.run_json("volume", "show", volume)
        assert (report["pool"], len(report["hosts"])) == ("pair0-b-pool0", host_count)


def test_mapping_limit_of_a_small_pool_counts_removals_and_moves(unstarted_cluster):
    cluster = unstarted_cluster.start(pool_size="1M", settings=STALL_TOLERANT_SETTINGS)
    create_volumes(cluster, 32)
    cluster.run("catalog", "rebuild")
    map_volumes(cluster, 32, 32)
    ApiClient(cluster).send_request("POST", "/v1/hosts", {"name": "extra"})
    volume, host = make_name("v", 0), make_name("h", 0)
    cluster.create_volume("incoming", size="4K", controller="pair0-b")
    cluster.run("volume", "map", "incoming", "extra")

    expect_refusal(cluster, "limit of 1024", "volume", "map", volume, "extra")
    expect_refusal(cluster, "limit of 1024", "volume", "move", "incoming", "--to", "pair0-a")
    cluster.run("volume", "map", volume, host, "--read-only")  # Changes an existing mapping.
    cluster.run("volume", "unmap", volume, host)
    cluster.run("volume", "move", "incoming", "--to", "pair0-a")
    expect_refusal(cluster, "limit of 1024", "volume", "map", volume, "extra")
    cluster.run("volume", "delete", "incoming")
    cluster.run("volume", "map", volume, "extra")
    cluster.run("host", "delete", host)
    expect_refusal(cluster, "not registered", "volume", "map", volume, host)
    cluster.run("volume", "map", make_name("v", 1), "extra")


@pytest.mark.cluster_settings(STALL_TOLERANT_SETTINGS)
def test_host_limit_leaves_other_host_commands_working(cluster):
    records = {make_name("h", index): encode_host(index) for index in range(MAX_HOST_COUNT - 1)}
    write_keys(cluster, {f"hosts/{name}": record for name, record in records.items()})
    commands = [encode_field(40, encode_field(3, record)) for record in records.values()]
    for pool_index in range(2):
        execute_commands(cluster, commands, pool_index)
    api = ApiClient(cluster)
    api.send_request("POST", "/v1/hosts", {"name": "last"})

    refusal = api.send_request("POST", "/v1/hosts", {"name": "extra"}, expected_status=409)
    assert f"limit of {MAX_HOST_COUNT} host names" in refusal["message"]
    api.send_request("DELETE", "/v1/hosts/last")
    api.send_request("POST", "/v1/hosts", {"name": "last"})
    assert len(cluster.run_json("host", "list")["hosts"]) == MAX_HOST_COUNT


def test_limit_of_volumes_and_snapshots(unstarted_cluster):
    cluster = unstarted_cluster.start(pool_size="2G", settings=STALL_TOLERANT_SETTINGS)
    volumes = [f"v{index}" for index in range(1024)]
    with open_session(cluster) as session:
        for volume in volumes:
            session.execute_command(encode_volume_creation(volume, 4096))
            session.send_request(WRITE_OPCODE, volume.encode().ljust(4096),
                                 session.fetch_volume_id(volume), 0, 4096)
        for index in range(1, MAX_ENTRY_COUNT // len(volumes)):
            session.execute_command(encode_snapshot_creation(f"s{index}", volumes, index))
    cluster.run("catalog", "rebuild")
    for _ in iterate_recoveries(cluster):
        for arguments in [("snapshot", "create", "v0@extra"),
                          ("volume", "clone", "extra", "--from", "v0")]:
            expect_refusal(cluster, f"limit of {MAX_ENTRY_COUNT} volumes and snapshots", *arguments)
        with open_session(cluster) as session:
            for name in ("v0@s1", "v1023@s255"):
                snapshot_id = session.fetch_volume_id(name)
                block = session.send_request(READ_OPCODE, b"", snapshot_id, 0, 4096)
                assert block.rstrip().decode() == name.split("@")[0]
    cluster.run("snapshot", "delete", "v0@s1")
    cluster.run("snapshot", "create", "v0@extra")


@pytest.mark.cluster_settings(STALL_TOLERANT_SETTINGS)
def test_limit_of_a_snapshot_group_does_not_apply_to_its_deletion(cluster):
    volumes = [make_name("v", index) for index in range(260)]
    create_volumes(cluster, len(volumes))
    cluster.run("catalog", "rebuild")
    api = ApiClient(cluster)
    group = {"name": make_name("s", 0), "volumes": volumes}
    headers = {"Idempotency-Key": "k" * 128}
    for path in ("/v1/snapshots", "/v1/snapshots/restore"):
        refusal = api.send_request("POST", path, group, expected_status=400)
        assert "names of 260 volumes" in refusal["message"]
        api.send_request("POST", path, group | {"volumes": volumes[:240]},
                         headers=headers if "restore" in path else None)
    api.send_request("POST", "/v1/snapshots", group | {"volumes": volumes[240:]})
    api.send_request("POST", "/v1/snapshots/delete", group)
    assert cluster.run_json("snapshot", "list")["snapshots"] == []


def test_largest_volume_with_the_longest_names_and_the_highest_weight(cluster, start_gateway):
    volume, snapshot = make_name("v", 0), make_name("s", 0)
    cluster.create_volume(volume, str(MAX_VOLUME_SIZE))
    expect_refusal(cluster, "at most 1024T", "volume", "resize", volume, "--size",
                   MAX_VOLUME_SIZE + SECTOR_SIZE)
    cluster.run("volume", "limit", volume, "--weight", 10000)
    expect_refusal(cluster, "between 1 and 10000", "volume", "limit", volume, "--weight", 10001)
    sector, offset = b"x" * SECTOR_SIZE, MAX_VOLUME_SIZE - SECTOR_SIZE
    with start_gateway(volume) as gateway:
        gateway.connect(volume).pwrite(sector, offset)
    cluster.run("snapshot", "create", snapshot, "--volume", volume)
    expect_refusal(cluster, "1 to 63", "snapshot", "create", snapshot + "0", "--volume", volume)
    for _ in iterate_recoveries(cluster):
        with start_gateway(f"{volume}@{snapshot}") as gateway:
            assert gateway.connect(f"{volume}@{snapshot}").pread(SECTOR_SIZE, offset) == sector


def pad_message(message, size):
    """Return an encoding of size bytes. Protobuf keeps the last of two values of field 1."""
    return encode_field(1, "x" * (size - len(message) - 3)) + message


def test_native_requests_at_their_limits_succeed_and_larger_ones_close_the_connection(cluster):
    cluster.create_volume("data", "16G")
    with open_session(cluster) as session:
        volume_id = session.fetch_volume_id("data")

    def make_range_request(opcode):
        has_data = opcode == WRITE_OPCODE
        return lambda size: (opcode, bytes(size if has_data else 0), volume_id, 0, size)

    def make_query(size):
        return QUERY_OPCODE, pad_message(encode_field(1, "data"), size)

    def make_command(size):
        creation = encode_field(1, "new") + encode_field(2, 4096)
        return COMMAND_OPCODE, encode_field(3, pad_message(creation, size - 3))

    for make_request, limit, step in [
        (make_range_request(WRITE_OPCODE), MAX_TRANSFER_SIZE, SECTOR_SIZE),
        (make_range_request(READ_OPCODE), MAX_TRANSFER_SIZE, SECTOR_SIZE),
        (make_range_request(MAP_OPCODE), 256 << 20, SECTOR_SIZE),
        (make_range_request(ZERO_OPCODE), 1 << 30, SECTOR_SIZE),
        (make_query, MAX_COMMAND_SIZE, 1),
        (make_command, MAX_COMMAND_SIZE, 1),
    ]:
        with open_session(cluster) as session:
            session.send_request(*make_request(limit))
        for size in (limit + step, 3 * limit):
            with open_session(cluster, closes_session=False) as session:
                session.submit_request(*make_request(size))
                assert b"invalid request: opcode" in session.peer.receive_frame(ERROR_FRAME)
    with open_session(cluster, closes_session=False) as session:
        session.peer.send_bytes(FRAME_HEADER.pack((8 << 20) + 1, HOST_REQUEST_FRAME))
        assert b"exceeds the limit of 8388608 bytes" in session.peer.receive_frame(ERROR_FRAME)


def test_api_body_limit(cluster):
    api = ApiClient(cluster)
    body = b'{"name": "data", "size_bytes": 4096}'
    refusal = api.send_request("POST", "/v1/volumes", body.ljust(65537), expected_status=413)
    assert "65536" in refusal["message"]
    api.send_request("POST", "/v1/volumes", body.ljust(65536))


@pytest.mark.cluster_settings({**STALL_TOLERANT_SETTINGS, "detection.host_timeout": "200ms"})
def test_silent_native_connection_is_closed_after_30_host_timeouts(cluster):
    with open_session(cluster, closes_session=False) as session:
        start_time = time.monotonic()
        session.send_request(QUERY_OPCODE)
        session.peer.stream.read()
        assert time.monotonic() - start_time > 29 * 0.2

"""libiscsi and QEMU against a pair."""

import concurrent.futures
import contextlib
import dataclasses
import json
import random
import select
import socket
import subprocess
import threading
import tomllib

import pytest

from harness.cluster import COMMAND_TIMEOUT_SECONDS
from harness.host_paths import get_path_states, wait_for_path_states
from harness.hosts import read_audit_records
from harness.iscsi_clients import (BUSY, GOOD, RESERVATION_CONFLICT, SECTOR_SIZE, IscsiHost,
                                   MultipathDevice, Session, make_block_cdb)
from harness.journal_loss import roll_back_to_checkpoint
from harness.moves import wait_for_awaited_host, wait_for_end_of_moves
from harness.waiting import wait_until
from harness.writer import MEBIBYTE, VerifyingWriter

MAX_PAUSE_SECONDS = 15
MANUAL_GIVEBACK = pytest.mark.cluster_settings({"giveback.automatic": False})
DATA_PROTECT, MISCOMPARE = 0x7, 0xe


@pytest.fixture
def host(cluster):
    return IscsiHost.register(cluster, "db1", cluster.create_volume("data"))


def open_session(host, volume="data", portal_index=0):
    lun = host.find_lun(volume)
    return Session(host, lun, lun["portals"][portal_index])


def open_session_from(source_address, host):
    """Log in through a relay, whose connection has that loopback address as its source."""
    lun = host.find_lun("data")
    address, port = lun["portals"][0].split(":")
    listener = socket.create_server(("127.0.0.1", 0))

    def relay_connection():
        with (
            listener, listener.accept()[0] as initiator, contextlib.suppress(ConnectionError),
            socket.create_connection((address, port), source_address=(source_address, 0)) as target,
        ):
            receivers = {initiator: target, target: initiator}
            while data := (sender := select.select(receivers, [], [])[0][0]).recv(65536):
                receivers[sender].sendall(data)

    threading.Thread(target=relay_connection, daemon=True).start()
    return Session(host, lun, f"127.0.0.1:{listener.getsockname()[1]}")


def run_qemu(host, *command):
    return subprocess.run([*command[:2], "--object", host.format_qemu_secret(), *command[2:]],
                          check=True, stdout=subprocess.PIPE, text=True,
                          timeout=COMMAND_TIMEOUT_SECONDS).stdout


@MANUAL_GIVEBACK
def test_list_and_discovery_name_the_same_targets(cluster, host):
    cluster.run("volume", "map", cluster.create_volume("log", controller="pair0-b"), "db1")
    luns = cluster.run_json("iscsi", "list", "--host", "db1")["luns"]
    assert [(lun["volume"], lun["lun"]) for lun in luns] == [("data", 0), ("log", 0)]
    discovery = host.run_tool("iscsi-ls", f"iscsi://{luns[0]['portals'][1]}").stdout
    for lun in luns:
        for portal in lun["portals"]:
            assert 0 <= int(portal.split(":")[1]) - cluster.base_port < 50
            assert f"Target:{lun['target']} Portal:{portal}," in discovery
    assert "Product:pairstore" in host.run_tool("iscsi-inq", host.format_url("log")).stdout

    cluster.run("takeover", "pair0-a")
    assert host.find_lun("data") == {**luns[0], "portals": luns[0]["portals"][::-1]}


def test_commands_refuse_bad_hosts_and_names(cluster, host):
    def get_refusal(*arguments):
        return cluster.run(*arguments, expected_status=1).stderr

    output = ["--output", cluster.directory / "other.toml"]
    assert "is not registered" in get_refusal("iscsi", "list", "--host", "other")
    assert "is invalid" in get_refusal("host", "create", "other", "--iqn", "db1", *output)
    assert "already has IQN" in get_refusal(
        "host", "create", "other", "--iqn", host.iqn.upper(), *output)
    cluster.run("host", "create", "other", *output)
    assert "iscsi" not in output[1].read_text()
    assert "has no IQN" in get_refusal("iscsi", "list", "--host", "other")

    cluster.run("host", "set-iqn", "other", "--iqn", "iqn.2027-01.test:other")
    cluster.run("host", "export", "other", *output)
    assert len(tomllib.loads(output[1].read_text())["host"]["iscsi_secret"]) == 16
    assert "iqn.2027-01.test:other" in cluster.run("host", "list").stdout
    host_view = dataclasses.replace(cluster, host_file=cluster.directory / "db1.toml")
    assert "data" in host_view.run("volume", "list").stdout
    cluster.run("volume", "share", "data", expected_status=1)


def test_both_sides_authenticate_and_a_rotation_revokes(cluster, host):
    for field in ("secret", "target_secret"):
        with pytest.raises(ConnectionError):
            open_session(dataclasses.replace(host, **{field: "0123456789abcdef"}))
    wait_until(lambda: any(record.get("error") == "wrong CHAP secret"
                           for record in read_audit_records(cluster, "pair0-a")))
    session = open_session(host)
    assert session.write(bytes(SECTOR_SIZE)).status == GOOD
    cluster.run("host", "rotate", "db1", "--output", cluster.directory / "db1.toml")
    with pytest.raises(ConnectionError):
        session.write(bytes(SECTOR_SIZE))
    with pytest.raises(ConnectionError):
        open_session(host)


def test_qemu_copies_discards_and_sees_a_resize(cluster, host, tmp_path):
    image_path = tmp_path / "image"
    image_path.write_bytes(random.Random(1).randbytes(8 * MEBIBYTE) + bytes(56 * MEBIBYTE))
    options = host.format_qemu_options("data")
    run_qemu(host, "qemu-img", "convert", "-n", "-W", "-f", "raw", image_path,
             "--target-image-opts", f"{options},header-digest=crc32c")
    run_qemu(host, "qemu-img", "compare", "--image-opts", options,
             f"driver=file,filename={image_path}")
    run_qemu(host, "qemu-io", "--image-opts", options, "--discard=unmap", "-c", "discard 1M 2M",
             "-c", "write -z 4M 1M", "-c", "read -P 0 1M 2M", "-c", "read -P 0 4M 1M")
    extents = json.loads(
        run_qemu(host, "qemu-img", "map", "--output=json", "--image-opts", options))
    assert [(extent["start"] // MEBIBYTE, extent["length"] // MEBIBYTE)
            for extent in extents if extent["data"]] == [(0, 1), (3, 1), (5, 3)]
    cluster.run("volume", "resize", "data", "--size", "3T")
    run_qemu(host, "qemu-io", "--image-opts", options,
             "-c", "write -P 7 3071G 1M", "-c", "read -P 7 3071G 1M")


@pytest.mark.parametrize("thread_mode", ["never", "always"])
def test_io_continues_through_crash_giveback_and_rolling_restart(unstarted_cluster, thread_mode):
    cluster = unstarted_cluster.start(
        settings={"giveback.automatic": False, "threads.mode": thread_mode})
    host = IscsiHost.register(cluster, "db1", cluster.create_volume("data"))
    device = MultipathDevice(host, "data")
    writer = VerifyingWriter(device)
    writer.start_load()
    try:
        for command in [("dev", "kill", cluster.directory, "pair0-a"),
                        ("dev", "start", cluster.directory, "pair0-a"),
                        ("giveback", "pair0-a"), ("takeover", "pair0-a"), ("giveback", "pair0-a"),
                        ("rolling-restart",)]:
            writer.wait_for_progress()
            cluster.run(*command)
        writer.verify_contents()
    finally:
        writer.stop_load()
    assert writer.longest_pause_seconds < MAX_PAUSE_SECONDS
    assert cluster.run_json("volume", "show", "data")["fences"] == []


@MANUAL_GIVEBACK
def test_compare_and_write_loses_no_increment_through_handovers(cluster):
    cluster.run("volume", "create", "data", "--size", "64M", "--controller", "pair0-a", "--shared")
    devices = []
    for name in ("db1", "db2", "db3"):
        host = IscsiHost.register(cluster, name)
        cluster.run("volume", "map", "data", name, "--allow-duplicate-writes")
        devices.append(MultipathDevice(host, "data"))
    is_stopping = False

    def increment_counter(device):
        success_count = 0
        while not is_stopping or success_count == 0:
            current = device.pread(SECTOR_SIZE, 0)
            following = (int.from_bytes(current, "big") + 1).to_bytes(SECTOR_SIZE, "big")
            response = device.execute(make_block_cdb(0x89, 0, SECTOR_SIZE), current + following)
            assert response.status == GOOD or response.sense_key == MISCOMPARE, response
            success_count += response.status == GOOD
        return success_count

    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = [executor.submit(increment_counter, device) for device in devices]
        try:
            for command in 2 * ["takeover", "giveback"]:
                cluster.run(command, "pair0-a")
        finally:
            is_stopping = True
    total_count = sum(future.result() for future in futures)
    assert int.from_bytes(devices[0].pread(SECTOR_SIZE, 0), "big") == total_count


def test_claim_moves_and_fences_the_former_writer(cluster, host):
    sessions = [open_session(host), open_session(IscsiHost.register(cluster, "db2", "data"))]

    def get_write_statuses():
        return [session.write(bytes(SECTOR_SIZE)).status for session in sessions]

    assert get_write_statuses() == [GOOD, RESERVATION_CONFLICT]
    cluster.run("volume", "claim", "data", "--host", "db2")
    assert get_write_statuses() == [RESERVATION_CONFLICT, GOOD]


def wait_for_path_to_owner(cluster):
    """A session without path checks is probing for its first 15 s."""
    wait_until(lambda: get_path_states(cluster) in (
        {"db1": [state, "down"]} for state in ("probing", "live")), "db1 reaches only the owner")


def test_second_address_is_another_boot(cluster, host):
    data = bytes(SECTOR_SIZE)
    original = open_session(host)
    assert original.write(data).status == GOOD
    with pytest.raises(ConnectionError):
        open_session_from("127.0.0.2", host)
    wait_until(lambda: "refused a second machine at 127.0.0.2" in cluster.read_logs()["pair0-a"],
               "the logging thread has written the event")
    assert original.write(data).status == GOOD
    wait_for_path_to_owner(cluster)

    original.drop()
    wait_for_path_states(cluster, db1=["down", "down"])
    successor = open_session_from("127.0.0.2", host)
    assert successor.write(data).status == BUSY
    wait_until(lambda: successor.write(data).status == GOOD, "it has the claim", interval=0.5)
    successor.log_out()
    assert open_session(host).write(data).status == RESERVATION_CONFLICT


def test_host_may_be_allowed_multiple_addresses(cluster):
    host = IscsiHost.register(cluster, "esx", cluster.create_volume("data"),
                              options=["--allow-multiple-addresses"])
    sessions = [open_session(host), open_session_from("127.0.0.2", host)]
    for session in 2 * sessions:
        assert session.write(bytes(SECTOR_SIZE)).status == GOOD


def test_paths_veto_a_takeover_and_pin_the_volume_until_the_logout(cluster, host):
    session = open_session(host)
    wait_for_path_to_owner(cluster)
    [pool] = cluster.get_pools("pair0-a")
    assert "'db1'" in pool["handover_veto"]
    cluster.run("volume", "move", "data", "--to", "pair0-b-pool0", "--no-wait")
    wait_for_awaited_host(cluster, "db1")
    assert "waiting for a path from host db1 to pool pair0-b" in cluster.run("move", "list").stdout
    assert session.write(b"m" * SECTOR_SIZE).status == GOOD
    session.log_out()
    wait_for_path_states(cluster)
    wait_for_end_of_moves(cluster, "data", "pair0-b-pool0")
    assert MultipathDevice(host, "data").pread(SECTOR_SIZE, 0) == b"m" * SECTOR_SIZE


def test_host_gets_errors_after_a_data_loss_until_it_is_mapped_again(cluster, host):
    assert open_session(host).write(bytes(SECTOR_SIZE)).status == GOOD
    roll_back_to_checkpoint(cluster)
    cluster.run("takeover", "pair0-b", "--accept-data-loss", expected_status=None)
    cluster.wait_for_pools(state="online")
    session = open_session(host)
    assert session.write(bytes(SECTOR_SIZE)).sense_key == DATA_PROTECT
    cluster.run("volume", "map", "data", "db1")
    assert session.write(bytes(SECTOR_SIZE)).status == GOOD

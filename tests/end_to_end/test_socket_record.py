"""A restarted gateway serves its socket only if the socket's clients find their volumes again."""

import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from end_to_end.test_writers import (BLOCK_SIZE, ReconnectingClient, accept_data_loss,
                                     get_attach_error, read_block, stop_under_client, write_block)
from harness.cluster import BUILD_DIRECTORY, COMMAND_TIMEOUT_SECONDS
from harness.gateway import Gateway
from harness.hosts import register_host, register_sharing_host
from harness.machines import make_machine

STOP_SIGNALS = pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL],
                                       ids=["stop", "kill"])
DEFAULT_EXPORT_REFUSAL = "the default export was volume 'data'"


@pytest.fixture
def socket_path():
    with tempfile.TemporaryDirectory() as directory:
        yield Path(directory) / "nbd.sock"


@pytest.fixture
def start_on_socket(cluster, socket_path):
    """Return a function that passes its arguments to an attach on socket_path."""
    cluster.create_volume("data")
    cluster.create_volume("other", controller="pair0-b")
    return lambda *arguments: Gateway(cluster, arguments, socket_path=socket_path)


def get_record_path(socket_path):
    return Path(f"{socket_path}.exports")


def assert_refused(view, socket_path, cause, *arguments):
    error = view.run("attach", *arguments, "--socket", socket_path, expected_status=1).stderr
    assert cause in error and "--reset" in error


def write_through_gateway(view):
    with Gateway(view, ["data"]) as gateway:
        write_block(gateway, "b")


def recreate_volume(cluster):
    cluster.run("volume", "delete", "data")
    cluster.create_volume("data")


def roll_back_pool(cluster):
    cluster.wait_for_pools("pair0-a", state="online", journal_used_bytes=0)
    accept_data_loss(cluster)


def write_through_library(cluster):
    subprocess.run([BUILD_DIRECTORY / "append_records", cluster.config_path, "data"], text=True,
                   input="record\n", check=True, timeout=COMMAND_TIMEOUT_SECONDS)


def write_while_shared(cluster):
    cluster.run("volume", "share", "data")
    write_through_library(cluster)
    cluster.run("volume", "unshare", "data")


def write_and_move(cluster):
    write_through_gateway(cluster)
    cluster.run("volume", "move", "data", "--to", "pair0-b-pool0")


def write_and_restart_controllers(cluster):
    write_through_gateway(cluster)
    cluster.run("snapshot", "create", "data@checkpoint")
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("rolling-restart", "--ignore-host-paths")


CLAIMED = "claimed by another writer"
CHANGES = {
    "recreation": (recreate_volume, "replaced by another"),
    "restore": (lambda cluster: cluster.run("snapshot", "restore", "data@empty", "--yes"),
                "restored from a snapshot"),
    "data-loss": (roll_back_pool, "rolled back"),
    "other-machine": (lambda cluster: write_through_gateway(make_machine(cluster, "h2")), CLAIMED),
    "other-socket": (write_through_gateway, CLAIMED),
    "library": (write_through_library, CLAIMED),
    "shared-meanwhile": (write_while_shared, CLAIMED),
    "other-socket-and-move": (write_and_move, CLAIMED),
    "other-socket-and-restart": (write_and_restart_controllers, CLAIMED),
}


@pytest.mark.parametrize("change", CHANGES)
def test_changed_volume_is_served_only_after_a_reset(cluster, start_on_socket, socket_path, change):
    apply_change, cause = CHANGES[change]
    cluster.run("snapshot", "create", "data@empty")
    with start_on_socket("data") as gateway, ReconnectingClient(gateway, "data") as client:
        stop_under_client(gateway, client, signal.SIGTERM)
        apply_change(cluster)
        expected_block = read_block(cluster)
        for options in ([], ["--force"], []):
            assert_refused(cluster, socket_path, cause, "data", *options)
        assert not socket_path.exists()
        assert cluster.run_json("volume", "show", "data")["writers"] == []
        assert read_block(cluster) == expected_block
    with start_on_socket("data", "--reset") as gateway:
        write_block(gateway, "c")
    assert not get_record_path(socket_path).exists()


@STOP_SIGNALS
@pytest.mark.parametrize("change", ["none", "resize", "move", "takeover", "reader", "reboot"])
def test_client_resumes_if_no_other_writer_has_had_its_volume(cluster, socket_path, change,
                                                              stop_signal):
    cluster.create_volume("data")
    host = register_host(cluster, "db1", "data")
    first_boot = make_machine(host, "db1")
    with (Gateway(first_boot, ["data"], socket_path=socket_path) as gateway,
          ReconnectingClient(gateway, "data") as client):
        stop_under_client(gateway, client, stop_signal)
        if change == "resize":
            cluster.run("volume", "resize", "data", "--size", "64M")
        elif change == "move":
            cluster.run("volume", "move", "data", "--to", "pair0-b-pool0")
        elif change == "takeover":
            cluster.run("takeover", "pair0-a", "--ignore-host-paths")
        elif change == "reader":
            assert read_block(host) == b"a" * BLOCK_SIZE
        next_boot = make_machine(host, "db1") if change == "reboot" else first_boot
        for character in "xy":
            with Gateway(next_boot, ["data"], socket_path=socket_path):
                assert client.finish_write()
            assert read_block(cluster) == character.encode() * BLOCK_SIZE
            client.start_write("y")


@pytest.mark.parametrize("interim_arguments", [["data"], ["data", "--read-only"],
                                               ["other", "data@empty"]])
def test_record_outlasts_a_gateway_whose_own_clients_have_disconnected(
        cluster, start_on_socket, socket_path, interim_arguments):
    cluster.run("snapshot", "create", "data@empty")
    with start_on_socket("data") as gateway:
        handles = [gateway.connect("data")]
    with start_on_socket(*interim_arguments) as gateway:
        handles.append(gateway.connect(interim_arguments[0]))
        handles[-1].shutdown()
    write_through_gateway(cluster)
    assert_refused(cluster, socket_path, CLAIMED, "data")
    with start_on_socket("data", "--read-only") as gateway:
        assert gateway.connect("data").pread(BLOCK_SIZE, 0) == b"b" * BLOCK_SIZE
    assert_refused(cluster, socket_path, CLAIMED, "data")


@pytest.mark.parametrize("ending", ["disconnect", "idle-close", "connected", "one-of-two", "kill"])
def test_record_is_deleted_only_after_every_disconnect_request(cluster, start_on_socket,
                                                               socket_path, ending):
    with start_on_socket("data") as gateway:
        assert get_record_path(socket_path).exists()
        handles = [gateway.connect("") for _ in range(2)]
        if ending == "idle-close":
            handles.clear()
        for handle in {"connected": [], "one-of-two": handles[:1]}.get(ending, handles):
            handle.shutdown()
        if ending == "kill":
            gateway.process.kill()
    assert get_record_path(socket_path).exists() == (ending != "disconnect")
    if ending == "disconnect":
        start_on_socket("other").stop()
    else:
        assert_refused(cluster, socket_path, DEFAULT_EXPORT_REFUSAL, "other")


@STOP_SIGNALS
def test_qemu_on_the_default_export_waits_for_its_own_volume(cluster, start_on_socket, socket_path,
                                                             stop_signal):
    cluster.run("snapshot", "create", "data@empty")
    with start_on_socket("data") as first, ReconnectingClient(first, "") as client:
        stop_under_client(first, client, stop_signal)
        start_on_socket("other", "data@empty").stop()  # It has no default export.
        for name in ("other", "data@empty"):
            assert_refused(cluster, socket_path, DEFAULT_EXPORT_REFUSAL, name)
        with start_on_socket("data"):
            assert client.finish_write()
    assert read_block(cluster) == b"x" * BLOCK_SIZE


def test_qemu_finds_its_named_export_in_another_set_of_volumes(cluster, start_on_socket):
    cluster.create_volume("archive")
    with start_on_socket("data", "other") as first, ReconnectingClient(first, "data") as client:
        stop_under_client(first, client, signal.SIGTERM)
        start_on_socket("archive").stop()
        with start_on_socket("data", "archive") as gateway:
            assert client.finish_write()
            assert gateway.connect("archive").pread(BLOCK_SIZE, 0) == bytes(BLOCK_SIZE)
    assert read_block(cluster) == b"x" * BLOCK_SIZE


@pytest.mark.parametrize("is_connected", [False, True], ids=["disconnected", "connected"])
def test_reader_gets_a_restored_volume_only_if_it_had_disconnected(cluster, start_on_socket,
                                                                   socket_path, is_connected):
    cluster.run("snapshot", "create", "data@empty")
    write_through_gateway(cluster)
    with start_on_socket("data", "--read-only") as gateway:
        handle = gateway.connect("data")
        if not is_connected:
            handle.shutdown()
    cluster.run("snapshot", "restore", "data@empty", "--yes")
    if is_connected:
        assert_refused(cluster, socket_path, "restored", "data", "--read-only")
    else:
        with start_on_socket("data", "--read-only") as gateway:
            assert gateway.connect("data").pread(BLOCK_SIZE, 0) == bytes(BLOCK_SIZE)


@STOP_SIGNALS
@pytest.mark.parametrize("remapped_name", ["db1", "db2"])
def test_client_of_a_shared_volume_resumes_unless_its_host_was_unmapped(
        cluster, socket_path, remapped_name, stop_signal):
    cluster.run("volume", "create", "data", "--size", "4M", "--shared")
    host, other_host = (register_sharing_host(cluster, name, "data") for name in ("db1", "db2"))
    with (Gateway(host, ["data"], socket_path=socket_path) as gateway,
          ReconnectingClient(gateway, "data") as client):
        stop_under_client(gateway, client, stop_signal)
        cluster.run("volume", "unmap", "data", remapped_name)
        write_through_library(cluster)
        cluster.run("volume", "map", "data", remapped_name, "--allow-duplicate-writes")
        write_through_gateway(other_host)
        cluster.run("volume", "move", "data", "--to", "pair0-b-pool0")
        if remapped_name == "db1":
            assert_refused(host, socket_path, "unmapped from this host", "data")
        else:
            with Gateway(host, ["data"], socket_path=socket_path):
                assert client.finish_write()
    assert read_block(cluster) == (b"b" if remapped_name == "db1" else b"x") * BLOCK_SIZE


def test_gateways_with_one_path_in_two_containers_are_two_writers(cluster, socket_path):
    cluster.create_volume("data")
    container_directory = socket_path.parent / "container"
    container_directory.mkdir()
    container = cluster.with_prefix(
        ["unshare", "--mount", "sh", "-ec", 'mount --bind "$1" "$1/.."; shift; exec "$@"', "sh",
         str(container_directory)])
    with (Gateway(cluster, ["data"], socket_path=socket_path) as gateway,
          ReconnectingClient(gateway, "data") as client):
        assert "attached for writing" in get_attach_error(container, socket_path)
        stop_under_client(gateway, client, signal.SIGKILL)
        with subprocess.Popen(container.make_command("attach", "data", "--socket", socket_path),
                              stderr=subprocess.PIPE, text=True) as process:
            assert "serving" in process.stderr.readline()
            process.terminate()
        assert_refused(cluster, socket_path, CLAIMED, "data")


def test_failed_attach_on_a_running_gateways_socket_keeps_its_record(cluster, start_on_socket,
                                                                     socket_path):
    with start_on_socket("data") as gateway, ReconnectingClient(gateway, "data") as client:
        for name in ("data", "other"):
            result = cluster.run("attach", name, "--socket", socket_path, "--reset", "--force",
                                 expected_status=1)
            assert "already in use" in result.stderr
        stop_under_client(gateway, client, signal.SIGKILL)
        with start_on_socket("data"):
            assert client.finish_write()


@pytest.mark.parametrize("kept_size", [0, 30, -4])
def test_damaged_record_counts_as_a_mismatch(cluster, start_on_socket, socket_path, kept_size):
    with start_on_socket("data") as gateway:
        gateway.process.kill()
    record_path = get_record_path(socket_path)
    record_path.write_bytes(record_path.read_bytes()[:kept_size])
    assert_refused(cluster, socket_path, "damaged", "data")
    start_on_socket("data", "--reset").stop()

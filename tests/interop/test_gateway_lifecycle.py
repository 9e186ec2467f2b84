"""Starting, stopping and restarting the gateway, and clients that reconnect."""

import signal
from pathlib import Path

import nbd
import pytest

from harness.cluster import CONTROLLERS, Cluster
from harness.gateway import Gateway
from harness.waiting import wait_until
from interop.tools import VOLUME, VOLUME_SIZE

OLD_SECTOR = b"o" * 512
NEW_SECTOR = b"n" * 512


def test_sigterm_removes_the_socket(gateway: Gateway, cluster: Cluster) -> None:
    socket_path = gateway.socket_path.with_name("second.sock")
    volume = cluster.create_volume("second")
    with Gateway(cluster, [volume], socket_path=socket_path) as second_gateway:
        handle = second_gateway.connect(volume)
        handle.pwrite(NEW_SECTOR, 0)
        assert second_gateway.stop() == 0
    assert not socket_path.exists()
    with Gateway(cluster, [volume]) as successor:
        assert successor.connect(volume).pread(512, 0) == NEW_SECTOR


def test_bad_arguments_get_clear_errors(gateway: Gateway, cluster: Cluster) -> None:
    handle = gateway.connect(VOLUME)
    regular_file = gateway.socket_path.with_name("file")
    regular_file.write_text("contents")
    unused_path = gateway.socket_path.with_name("unused.sock")
    cases: list[tuple[str, Path, str]] = [
        ("missing", unused_path, "volume 'missing' does not exist"),
        ("a/b", unused_path, "'a/b' is invalid"),
        (VOLUME, gateway.socket_path, "already in use"),
        (VOLUME, regular_file, "not a socket"),
        (VOLUME, unused_path / "nbd.sock", "No such file or directory"),
        (VOLUME, unused_path.with_name("x" * 120), "107"),
    ]
    for volume, path, expected in cases:
        assert expected in cluster.run("attach", volume, "--socket", path, expected_status=1).stderr
    assert not unused_path.exists()
    assert regular_file.read_text() == "contents"
    handle.pwrite(NEW_SECTOR, 0)  # Fails if the attempt on the used socket has fenced the gateway.
    assert gateway.connect(VOLUME).pread(512, 0) == NEW_SECTOR


def test_new_connections_follow_resize_and_delete(gateway: Gateway, cluster: Cluster) -> None:
    handle = gateway.connect(VOLUME)
    cluster.run("volume", "resize", VOLUME, "--size", 2 * VOLUME_SIZE)
    assert gateway.connect(VOLUME).get_size() == 2 * VOLUME_SIZE
    cluster.run("volume", "delete", VOLUME, "--force")
    cluster.create_volume(VOLUME)
    with pytest.raises(nbd.Error, match="EIO"):
        handle.pwrite(OLD_SECTOR, 0)
    with pytest.raises(nbd.Error, match="ENOENT"):
        gateway.connect(VOLUME)


def test_killed_gateway_restarts_on_its_socket(gateway: Gateway, cluster: Cluster) -> None:
    gateway.connect(VOLUME).pwrite(NEW_SECTOR, 0)
    gateway.process.kill()
    gateway.process.wait()
    with Gateway(cluster, [VOLUME], socket_path=gateway.socket_path) as successor:
        assert successor.connect(VOLUME).pread(512, 0) == NEW_SECTOR


@pytest.mark.parametrize("added_volumes", [[], ["added"]], ids=["same-thread", "other-thread"])
def test_successor_fences_a_frozen_gateway(
    gateway: Gateway, cluster: Cluster, added_volumes: list[str]
) -> None:
    volumes = [*map(cluster.create_volume, added_volumes), VOLUME]
    old_handle = gateway.connect(VOLUME)
    old_handle.pwrite(OLD_SECTOR, 0)
    gateway.process.send_signal(signal.SIGSTOP)
    gateway.socket_path.unlink()
    with Gateway(cluster, volumes, socket_path=gateway.socket_path) as successor:
        new_handle = successor.connect(VOLUME)
        new_handle.pwrite(NEW_SECTOR, 0)
        gateway.process.send_signal(signal.SIGCONT)
        with pytest.raises(nbd.Error, match="EPERM"):
            old_handle.pwrite(OLD_SECTOR, 0)
        assert new_handle.pread(512, 0) == NEW_SECTOR


def test_volumes_that_share_a_thread_keep_their_own_data(cluster: Cluster) -> None:
    volumes = [cluster.create_volume(f"volume{index}", "1M", CONTROLLERS[index % 3 % 2])
               for index in range(10)]
    with Gateway(cluster, volumes) as gateway:
        for volume in volumes:
            gateway.connect(volume).pwrite(volume.encode().ljust(512), 0)
    for volume in volumes:
        with Gateway(cluster, [volume]) as gateway:
            assert gateway.connect(volume).pread(512, 0).strip() == volume.encode()


def test_requests_wait_while_both_controllers_are_down(gateway: Gateway, cluster: Cluster) -> None:
    handle = gateway.connect(VOLUME)
    cluster.run_dev("kill", *CONTROLLERS)
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(NEW_SECTOR)), 0)
    wait_until(lambda: "are stalled" in gateway.log_path.read_text(), "the stall is logged")
    cluster.run_dev("start", *CONTROLLERS)
    wait_until(lambda: handle.poll(100) and handle.aio_command_completed(cookie), "the write ends")
    assert handle.pread(512, 0) == NEW_SECTOR
    wait_until(lambda: "have resumed" in gateway.log_path.read_text(), "the resumption is logged")

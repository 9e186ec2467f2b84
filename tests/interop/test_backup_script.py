"""examples/back_up_snapshot.sh identifies its images, and never replaces one."""

import os
import shutil
import subprocess

import pytest

from harness.backup import back_up_snapshot
from harness.gateway import Gateway
from harness.units import BLOCK_SIZE, MIB


def take_snapshot(cluster, name, character, offset=0):
    with Gateway(cluster, ["data"]) as gateway:
        handle = gateway.connect("data")
        handle.pwrite(character * BLOCK_SIZE, offset)
        handle.shutdown()
    cluster.run("snapshot", "create", f"data@{name}")


def has_block(image_path, character, offset):
    return subprocess.run(
        ["qemu-io", "-r", "-c", f"read -P {ord(character)} {offset} {BLOCK_SIZE}", image_path]
    ).returncode == 0


@pytest.fixture
def image_path(cluster, tmp_path):
    """The full backup of data@sunday."""
    cluster.create_volume("data", "4M")
    take_snapshot(cluster, "sunday", b"a")
    return back_up_snapshot(cluster, "data@sunday", tmp_path)


@pytest.mark.parametrize("base", [None, "sunday"])
def test_repeated_backup_keeps_the_image(cluster, tmp_path, image_path, base):
    contents = image_path.read_bytes()
    back_up_snapshot(cluster, "data@sunday", tmp_path, base)
    assert image_path.read_bytes() == contents


def test_other_snapshot_of_the_same_name_is_neither_stored_nor_a_base(cluster, tmp_path,
                                                                      image_path):
    contents = image_path.read_bytes()
    cluster.run("snapshot", "delete", "data@sunday")
    take_snapshot(cluster, "sunday", b"b")
    take_snapshot(cluster, "monday", b"c", MIB)
    for snapshot, base in (("data@sunday", None), ("data@monday", "sunday")):
        with pytest.raises(subprocess.CalledProcessError):
            back_up_snapshot(cluster, snapshot, tmp_path, base)
    assert list(tmp_path.glob("data@*")) == [image_path]
    assert image_path.read_bytes() == contents


def test_image_without_a_uuid_is_a_base(cluster, tmp_path, image_path):
    subprocess.run(["qemu-img", "convert", "-O", "qcow2", image_path, tmp_path / "copy"],
                   check=True)
    (tmp_path / "copy").replace(image_path)
    take_snapshot(cluster, "monday", b"b", MIB)
    incremental_path = back_up_snapshot(cluster, "data@monday", tmp_path, "sunday")
    assert has_block(incremental_path, b"a", 0) and has_block(incremental_path, b"b", MIB)


def test_directory_is_synced_after_the_rename(cluster, tmp_path, image_path, monkeypatch):
    wrapper_path = tmp_path / "bin" / "sync"
    wrapper_path.parent.mkdir()
    wrapper_path.write_text(
        f'#!/bin/sh\nls -- "$2" >"$0.listing"\nexec {shutil.which("sync")} "$@"\n')
    wrapper_path.chmod(0o755)
    monkeypatch.setenv("PATH", str(wrapper_path.parent), prepend=os.pathsep)
    take_snapshot(cluster, "monday", b"b")
    back_up_snapshot(cluster, "data@monday", tmp_path, "sunday")
    assert "data@monday.qcow2" in wrapper_path.with_suffix(".listing").read_text().split()


def test_volume_above_32_tib_has_full_and_incremental_backups(cluster, tmp_path):
    offset = 32 * 2**40
    cluster.create_volume("data", "33T")
    take_snapshot(cluster, "sunday", b"a", offset)
    take_snapshot(cluster, "monday", b"b", offset + MIB)
    back_up_snapshot(cluster, "data@sunday", tmp_path)
    image_path = back_up_snapshot(cluster, "data@monday", tmp_path, "sunday")
    assert has_block(image_path, b"a", offset) and has_block(image_path, b"b", offset + MIB)


def test_base_without_its_backing_file_is_refused(cluster, tmp_path, image_path):
    take_snapshot(cluster, "monday", b"b")
    take_snapshot(cluster, "tuesday", b"c")
    back_up_snapshot(cluster, "data@monday", tmp_path, "sunday")
    image_path.unlink()
    with pytest.raises(subprocess.CalledProcessError):
        back_up_snapshot(cluster, "data@tuesday", tmp_path, "monday")

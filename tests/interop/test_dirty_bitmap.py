"""`attach --since`, and the backups that standard tools take with it."""

import random
import shlex
import shutil
import subprocess

import nbd
import pytest

from harness.backup import back_up_snapshot
from harness.cluster import POOL
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.writer import MEBIBYTE
from monitoring.test_metrics import get_metrics_ports, wait_for_metric

BLOCK_SIZE = 4096
CONTEXT = "qemu:dirty-bitmap:first"


def connect_with_contexts(gateway, *contexts):
    handle = nbd.NBD()
    for context in contexts:
        handle.add_meta_context(context)
    handle.connect_uri(gateway.get_uri("data@second"))
    return handle


def list_blocks(handle, context=CONTEXT, state=1, flags=0):
    """Return the numbers of the blocks that have state in context."""
    blocks, offset = set(), 0

    def add_extents(reply_context, _offset, entries, _error):
        nonlocal offset
        if reply_context != context:
            return
        for length, extent_state in zip(entries[::2], entries[1::2]):
            if extent_state == state:
                blocks.update(range(offset // BLOCK_SIZE, -(-(offset + length) // BLOCK_SIZE)))
            offset += length

    while offset < handle.get_size():
        handle.block_status(min(handle.get_size() - offset, 1 << 31), offset, add_extents, flags)
    return blocks


def change_blocks(handle, generator, count):
    """Write, trim and partly write blocks of the first 8 MiB, and return their numbers."""
    blocks = set(generator.sample(range(8 * MEBIBYTE // BLOCK_SIZE), count))
    for block in blocks:
        generator.choice([
            lambda offset: handle.pwrite(generator.randbytes(BLOCK_SIZE), offset),
            lambda offset: handle.pwrite(generator.randbytes(512), offset + 1024),
            lambda offset: handle.zero(512, offset),
            lambda offset: handle.trim(BLOCK_SIZE, offset)])(block * BLOCK_SIZE)
    return blocks


def create_snapshots(cluster, size="16M"):
    """Return the blocks in which data@first and data@second differ."""
    generator = random.Random(1)
    with Gateway(cluster, [cluster.create_volume("data", size)]) as gateway:
        handle = gateway.connect("data")
        handle.pwrite(generator.randbytes(8 * MEBIBYTE), 0)
        cluster.run("snapshot", "create", "data@first")
        blocks = change_blocks(handle, generator, 200)
        cluster.run("snapshot", "create", "data@between")
        handle.pwrite(b"x" * 512, handle.get_size() - 512)
        cluster.run("snapshot", "create", "data@second")
        change_blocks(handle, generator, 50)
        blocks.add((handle.get_size() - 1) // BLOCK_SIZE)
        handle.shutdown()
    return blocks


@pytest.mark.parametrize("size", [16 * MEBIBYTE + 512, 1 << 40])
def test_bitmap_has_exactly_the_changed_blocks(cluster, size):
    expected = create_snapshots(cluster, size)
    with Gateway(cluster, ["data@second"], "--since", "first") as gateway:
        assert CONTEXT in subprocess.check_output(["nbdinfo", gateway.get_uri("data@second")],
                                                  text=True)
        handle = connect_with_contexts(gateway, CONTEXT)
        assert not handle.can_meta_context("base:allocation")
        assert list_blocks(handle) == expected
        assert list_blocks(handle, flags=nbd.CMD_FLAG_REQ_ONE) == expected
        both = connect_with_contexts(gateway, "base:allocation", CONTEXT, "qemu:dirty-bitmap:other")
        assert not both.can_meta_context("qemu:dirty-bitmap:other")
        assert list_blocks(both) == expected
        assert list_blocks(both, "base:allocation", state=0) == list_blocks(
            connect_with_contexts(gateway, "base:allocation"), "base:allocation", state=0)


@pytest.mark.cluster_settings({"journal.sync": "true"})
def test_host_reads_the_bitmap_through_a_move_and_a_takeover(cluster):
    expected = create_snapshots(cluster)
    host = register_host(cluster, "backup")
    cluster.run("volume", "map", "data@second", "backup")
    assert "data@first" in host.run("attach", "data@second", "--since", "first", "--socket",
                                    cluster.directory / "s", expected_status=1).stderr
    cluster.run("volume", "map", "data@first", "backup")
    with Gateway(host, ["data@second"], "--since", "data@first") as gateway:
        handles = [connect_with_contexts(gateway, CONTEXT) for _ in range(3)]
        cluster.run("volume", "move", "data", "--to", "pair0-b")
        assert list_blocks(handles[0]) == expected
        cluster.run_dev("kill", "pair0-b")
        assert list_blocks(handles[1]) == expected

        # A new snapshot of that name would show no change.
        cluster.run("snapshot", "delete", "data@first")
        cluster.run("snapshot", "create", "data@first")
        cluster.run("volume", "map", "data@first", "backup")
        with pytest.raises(nbd.Error):
            list_blocks(handles[2])


def test_unrelated_or_missing_base_is_refused(cluster):
    def run_refused_attach(*arguments):
        return cluster.run("attach", *arguments, "--socket", cluster.directory / "s",
                           expected_status=1).stderr

    cluster.run("snapshot", "create", cluster.create_volume("data") + "@first")
    assert "not a snapshot" in run_refused_attach("data", "--since", "first")
    assert "data@absent" in run_refused_attach("data@first", "--since", "absent")
    cluster.run("snapshot", "create", cluster.create_volume("log") + "@first")
    assert "another volume" in run_refused_attach("data@first", "--since", "log@first")


def test_metrics_count_changed_bytes_and_failures(cluster):
    expected = create_snapshots(cluster)
    port = get_metrics_ports(cluster)[cluster.get_pool()["current_owner"]]
    with Gateway(cluster, ["data@second"], "--since", "first") as gateway:
        assert list_blocks(connect_with_contexts(gateway, CONTEXT)) == expected
    # The gateway has also compared the last block when it started.
    wait_for_metric(port, "pool_backup_changed_bytes_total", (len(expected) + 1) * BLOCK_SIZE,
                    pool=POOL)
    wait_for_metric(port, "pool_backup_failures_total", 0, pool=POOL)
    cluster.run("snapshot", "create", cluster.create_volume("log") + "@first")
    cluster.run("attach", "data@first", "--since", "log@first", "--socket",
                cluster.directory / "s", expected_status=1)
    wait_for_metric(port, "pool_backup_failures_total", 1, pool=POOL)


def test_chain_of_backups_equals_each_snapshot(cluster, start_gateway, tmp_path):
    generator = random.Random(2)
    handle = start_gateway(cluster.create_volume("data", "16M")).connect("data")
    handle.pwrite(generator.randbytes(8 * MEBIBYTE), 0)
    contents = {}
    for name, base in (("full", None), ("changed", "full"), ("grown", "changed"),
                       ("unchanged", "grown")):
        if name == "grown":
            cluster.run("volume", "resize", "data", "--size", "64M")
            handle.trim(2 * MEBIBYTE, MEBIBYTE)
        if name != "unchanged":
            change_blocks(handle, generator, 40)
        cluster.run("snapshot", "create", f"data@{name}")
        contents[name] = handle.pread(16 * MEBIBYTE, 0)
        path = back_up_snapshot(cluster, f"data@{name}", tmp_path, base)
        if base:
            # qemu-io stores a trimmed range as data if a written block adjoins it.
            assert path.stat().st_size < (3 if name == "grown" else 1) * MEBIBYTE
            cluster.run("snapshot", "delete", f"data@{base}")
    for name, expected in contents.items():
        subprocess.run(["qemu-img", "convert", tmp_path / f"data@{name}.qcow2", tmp_path / "raw"],
                       check=True)
        restored = (tmp_path / "raw").read_bytes()
        assert restored == expected.ljust(len(restored), b"\0")


def test_backup_whose_reads_fail_leaves_no_image(cluster, tmp_path, monkeypatch):
    with Gateway(cluster, [cluster.create_volume("data")]) as gateway:
        cluster.run("snapshot", "create", "data@first")
        change_blocks(gateway.connect("data"), random.Random(1), 40)
        cluster.run("snapshot", "create", "data@second")
    back_up_snapshot(cluster, "data@first", tmp_path)
    # qemu-io has opened the snapshot or does so now, and then gets the ranges to read.
    wrapper_path = tmp_path / "bin" / "nbdinfo"
    wrapper_path.parent.mkdir()
    deletion = shlex.join(cluster.make_command("snapshot", "delete", "data@second"))
    wrapper_path.write_text(
        f'#!/bin/sh\noutput=$({shutil.which("nbdinfo")} "$@") || exit\n'
        f'[ "$1" = --size ] || {deletion} || exit\necho "$output"\n')
    wrapper_path.chmod(0o755)
    monkeypatch.setenv("PATH", str(wrapper_path.parent), prepend=":")
    with pytest.raises(subprocess.CalledProcessError):
        back_up_snapshot(cluster, "data@second", tmp_path, base="first")
    assert not list(tmp_path.glob("data@second*"))

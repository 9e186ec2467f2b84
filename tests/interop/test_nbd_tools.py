"""The gateway against unmodified NBD programs."""

import json
import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event
from typing import Callable

import pytest

from harness.cluster import CONTROLLERS, Cluster
from harness.gateway import Gateway
from harness.waiting import wait_until
from harness.writer import MEBIBYTE
from interop.tools import VOLUME, VOLUME_SIZE, run_tool


@pytest.fixture
def sparse_image(tmp_path: Path) -> Path:
    path = tmp_path / "source.raw"
    with path.open("wb") as image:
        for offset in (0, 9 * MEBIBYTE + 512, VOLUME_SIZE - 3 * MEBIBYTE):
            image.seek(offset)
            image.write(random.randbytes(3 * MEBIBYTE))
    return path


def test_nbdinfo_reports_size_and_features(gateway: Gateway) -> None:
    report = json.loads(run_tool("nbdinfo", "--json", gateway.get_uri("")))
    assert (report["protocol"], report["structured"]) == ("newstyle-fixed", True)
    features = ("df", "fast_zero", "flush", "fua", "multi_conn", "trim", "zero")
    expected = {
        "export-name": VOLUME,
        "export-size": VOLUME_SIZE,
        "block_size_minimum": 512,
        "block_size_preferred": 4096,
        "block_size_maximum": 32 * MEBIBYTE,
        "is_read_only": False,
        **{f"can_{feature}": True for feature in features},
    }
    assert {key: report["exports"][0][key] for key in expected} == expected


def test_nbdinfo_lists_every_volume(
    cluster: Cluster, start_gateway: Callable[..., Gateway]
) -> None:
    cluster.create_volume("first", "1M", "pair0-a")
    cluster.create_volume("second", "2M", "pair0-b")
    uri = start_gateway("second", "first", "second").get_uri("")
    exports = json.loads(run_tool("nbdinfo", "--list", "--json", uri))["exports"]
    sizes = [(export["export-name"], export["export-size"]) for export in exports]
    assert sizes == [("first", MEBIBYTE), ("second", 2 * MEBIBYTE)]


def test_nbdcopy_replaces_earlier_contents(gateway: Gateway, sparse_image: Path) -> None:
    gateway.connect(VOLUME).pwrite(b"x" * 16 * MEBIBYTE, 0)
    copy = sparse_image.with_name("copy.raw")
    run_tool("nbdcopy", "--flush", sparse_image, gateway.get_uri(VOLUME))
    run_tool("nbdcopy", gateway.get_uri(VOLUME), copy)
    run_tool("cmp", sparse_image, copy)


def test_qemu_img_converts_and_compares(gateway: Gateway, sparse_image: Path) -> None:
    uri = gateway.get_uri(VOLUME)
    run_tool("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", sparse_image, uri)
    assert "identical" in run_tool("qemu-img", "compare", sparse_image, uri)


def test_block_status_finds_the_data_in_a_large_thin_volume(
    cluster: Cluster, start_gateway: Callable[..., Gateway]
) -> None:
    size = (16 << 30) + 512
    gateway = start_gateway(cluster.create_volume(VOLUME, str(size)))
    uri = gateway.get_uri(VOLUME)
    handle = gateway.connect(VOLUME)
    map_limit = 256 * MEBIBYTE
    for offset, length in ((512, 512), (map_limit - 4096, 16384), (size - 512, 512)):
        handle.pwrite(b"x" * length, offset)
    handle.trim(4096, map_limit + 4096)
    expected = [(0, 4096), (map_limit - 4096, 8192), (map_limit + 8192, 4096), (size - 512, 512)]

    extents = json.loads(run_tool("nbdinfo", "--map", "--json", uri))
    assert [(item["offset"], item["length"]) for item in extents if item["type"] == 0] == expected
    wait_until(lambda: cluster.run_json("volume", "show", VOLUME)["used_bytes"], "data is on disk")
    extents = json.loads(run_tool("qemu-img", "map", "--output=json", uri))
    assert [(item["start"], item["length"]) for item in extents if item["data"]] == expected


def test_qemu_io_verifies_patterns(gateway: Gateway) -> None:
    commands = [
        "write -P 1 0 40M",
        "write -f -P 2 1000 77",
        "write -z 1M 1536",
        "write -z -u -n 2M 1M",
        "discard 4M 1M",
        "flush",
        "read -P 1 0 1000",
        "read -P 2 1000 77",
        "read -P 1 1077 1000",
        "read -P 0 1M 1536",
        f"read -P 1 {MEBIBYTE + 1536} 512",
        "read -P 0 2M 1M",
        "read -P 0 4M 1M",
        "read -P 1 5M 35M",
    ]
    options = [f"--cmd={command}" for command in commands]
    output = run_tool("qemu-io", "--format=raw", *options, gateway.get_uri(VOLUME))
    assert "failed" not in output
    assert output.count("read ") == sum(command.startswith("read") for command in commands)


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs access to /dev/fuse")
def test_nbdfuse_file_is_the_volume(cluster: Cluster, gateway: Gateway, tmp_path: Path) -> None:
    disk = tmp_path / "mount" / "disk"
    disk.parent.mkdir()
    data = random.randbytes(MEBIBYTE)
    with subprocess.Popen(["nbdfuse", disk, gateway.get_uri(VOLUME)]) as process:
        try:
            wait_until(disk.exists, "nbdfuse has mounted the volume")
            with disk.open("r+b", buffering=0) as file:
                file.write(data)
                cluster.run_dev("kill", "pair0-a")
                file.write(data)
                os.fsync(file.fileno())
        finally:
            process.terminate()
    assert gateway.connect(VOLUME).pread(2 * MEBIBYTE, 0) == 2 * data


def test_fio_verifies_through_crash_and_giveback(
    cluster: Cluster, start_gateway: Callable[..., Gateway]
) -> None:
    volumes = [cluster.create_volume(f"on-{name}", "32M", name) for name in CONTROLLERS]
    gateway = start_gateway(*volumes)
    options = "--ioengine=nbd --rw=randwrite --bsrange=512-16k --iodepth=32 --size=32M"
    options += " --verify=pattern --verify_fatal=1 --verify_state_save=0"
    jobs = [f"--name={volume} --uri={gateway.get_uri(volume)}" for volume in volumes]
    reports: list[str] = []
    stop_requested = Event()

    # Each pass writes every block once and with its own pattern, so no lost write is hidden.
    def run_passes() -> None:
        while not stop_requested.is_set():
            pattern = f'--verify_pattern=%o"pass{len(reports)}"'
            reports.append(run_tool("fio", pattern, *" ".join([options, *jobs]).split()))

    def wait_for_pass() -> None:
        pass_count = len(reports)
        wait_until(lambda: len(reports) > pass_count or load.done(), "fio finishes a pass")

    def wait_for_writes_of_new_pass() -> None:
        wait_for_pass()
        contents = handle.pread(MEBIBYTE, 0)
        wait_until(
            lambda: load.done() or handle.pread(MEBIBYTE, 0) != contents, "fio writes", interval=0
        )

    handle = gateway.connect(volumes[0])
    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_passes)
        try:
            wait_for_writes_of_new_pass()
            cluster.run_dev("kill", "pair0-a")
            cluster.wait_for_pools(current_owner="pair0-b", state="online")
            wait_for_pass()
            cluster.run_dev("start", "pair0-a")
            cluster.wait_for_pools(mirror_state="in_sync")
            wait_for_writes_of_new_pass()
            cluster.run("giveback", "pair0-a")
            wait_for_pass()
        finally:
            stop_requested.set()
        load.result()
    assert all(report.count("err= 0") == len(volumes) for report in reports)

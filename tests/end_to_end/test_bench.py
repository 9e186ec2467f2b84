"""`pairstore bench` verifies what it reads, and destroys nothing by default."""

import json
import random
import subprocess
from pathlib import Path
from typing import Callable

import pytest

from harness.bench_process import BenchProcess
from harness.cluster import BUILD_DIRECTORY, REPOSITORY_ROOT, Cluster
from harness.gateway import Gateway
from harness.waiting import wait_until

SHORT_RUN = ("bench", "--duration", "300ms")


def assert_no_scratch_volumes(cluster: Cluster) -> None:
    assert "bench-" not in cluster.run("volume", "list").stdout


def test_default_run_uses_scratch_volumes_on_every_pool(cluster: Cluster) -> None:
    cluster.wait_for_pools(session_count=1)  # That of the manager.
    output = cluster.run(*SHORT_RUN).stdout
    assert all(pool["name"] in output for pool in cluster.get_pools())
    assert "0 errors, 0 mismatches" in output
    assert_no_scratch_volumes(cluster)
    cluster.wait_for_pools(session_count=1)


def test_signal_ends_the_load_with_a_report(cluster: Cluster) -> None:
    with BenchProcess(cluster, duration="1h", rate=0.001, read_fraction=0.5, size="1M") as load:
        assert load.stop()["verified_block_count"] == 512
    assert_no_scratch_volumes(cluster)


def test_weights_and_sessions_divide_the_rate(cluster: Cluster) -> None:
    volumes = [cluster.create_volume(name, size="8M") for name in ("busy", "quiet")]
    cluster.wait_for_pools("pair0-a", session_count=1)
    with BenchProcess(cluster, *volumes, duration="1h", rate=1000, hosts=2, weight=[99, 1],
                      session_rate=400) as load:
        cluster.wait_for_pools("pair0-a", session_count=1 + 3 + 1)
        wait_until(lambda: load.get_elapsed_seconds() > 1, "the load has run for a second")
        busy, quiet = load.stop()["volumes"]
    assert busy["write_count"] > 3 * quiet["write_count"]
    refusal = cluster.run(*SHORT_RUN, *volumes, "--rate=10", "--weight=1", expected_status=1)
    assert "one value for each of the 2 volumes" in refusal.stderr
    assert "--weight is 'nan'" in cluster.run(*SHORT_RUN, "--weight=nan", expected_status=2).stderr


def connect_sharing_gateway(cluster: Cluster, start_gateway: Callable[..., Gateway], volume: str):
    cluster.run("volume", "share", volume)
    return start_gateway(volume, "--allow-duplicate-writes").connect(volume)


def test_volume_with_other_data_needs_overwrite(
        cluster: Cluster, start_gateway: Callable[..., Gateway]) -> None:
    volume = cluster.create_volume("records", size="8M")
    handle = connect_sharing_gateway(cluster, start_gateway, volume)
    offset = (8 << 20) - 512
    handle.pwrite(b"x" * 512, offset)
    refusal = cluster.run(*SHORT_RUN, volume, "--size", "1M", expected_status=1)
    assert "--overwrite" in refusal.stderr
    assert handle.pread(8 << 20, 0) == bytes(offset) + b"x" * 512
    cluster.run(*SHORT_RUN, volume, "--overwrite")
    cluster.run(*SHORT_RUN, volume, "--read-fraction", "0.5", "--no-prefill")


def test_mismatch_gives_exit_status_1(
        cluster: Cluster, start_gateway: Callable[..., Gateway]) -> None:
    volume = cluster.create_volume("scratch", size="1M")
    with BenchProcess(cluster, volume, duration="1h", rate=10, read_fraction=1) as load:
        connect_sharing_gateway(cluster, start_gateway, volume).pwrite(bytes(512), 8192)
        assert "offset 8192 holds version 0" in load.stop(expected_status=1)["failures"][0]


def test_keep_data_changes_only_the_blocks_that_it_writes(
        cluster: Cluster, start_gateway: Callable[..., Gateway]) -> None:
    volume = cluster.create_volume("aged", size="8M")
    cluster.run(*SHORT_RUN, volume, "--read-fraction=1")
    handle = connect_sharing_gateway(cluster, start_gateway, volume)
    old_data = handle.pread(8 << 20, 0)
    report = cluster.run_json(*SHORT_RUN, volume, "--keep-data", "--read-fraction=0.5",
                              "--rate=1000", "--block-size=8K")
    new_data = handle.pread(8 << 20, 0)
    changed_count = sum(old_data[offset:offset + 8192] != new_data[offset:offset + 8192]
                        for offset in range(0, 8 << 20, 8192))
    assert 0 < changed_count <= report["write"]["count"]
    assert report["verified_block_count"] == 1024


def test_keep_data_verifies_foreign_data_and_needs_overwrite_to_write(
        cluster: Cluster, start_gateway: Callable[..., Gateway]) -> None:
    volume = cluster.create_volume("records", size="1M")
    handle = connect_sharing_gateway(cluster, start_gateway, volume)
    data = random.randbytes(1 << 20)
    handle.pwrite(data, 0)
    assert "--overwrite" in cluster.run(*SHORT_RUN, volume, "--keep-data", expected_status=1).stderr
    cluster.run(*SHORT_RUN, volume, "--keep-data", "--read-fraction=1")
    assert handle.pread(len(data), 0) == data

    with BenchProcess(cluster, volume, keep_data=True, duration="1h", rate=0.001,
                      read_fraction=1) as load:
        handle.pwrite(bytes(512), 8192)
        assert "offset 8192 holds neither" in load.stop(expected_status=1)["failures"][0]
    cluster.run(*SHORT_RUN, volume, "--keep-data", "--overwrite", "--read-fraction=0.5")


def test_keep_data_needs_a_volume_and_excludes_history(cluster: Cluster, tmp_path: Path) -> None:
    assert "VOLUME" in cluster.run(*SHORT_RUN, "--keep-data", expected_status=1).stderr
    refusal = cluster.run(*SHORT_RUN, cluster.create_volume("data", size="1M"), "--keep-data",
                          "--history", tmp_path / "history", expected_status=1)
    assert "--history" in refusal.stderr


def test_history_does_not_replace_another_file(cluster: Cluster) -> None:
    contents = cluster.config_path.read_text()
    cluster.run(*SHORT_RUN, "--history", cluster.config_path, expected_status=1)
    assert cluster.config_path.read_text() == contents


def test_invalid_options_are_named(cluster: Cluster) -> None:
    for option, value, status in [
        ("--block-size", "1000", 2), ("--duration", "0s", 2), ("--read-fraction", "30", 2),
        ("--interval", "1ns", 2), ("--size", "512", 1),
    ]:
        assert option in cluster.run("bench", option, value, expected_status=status).stderr
    assert_no_scratch_volumes(cluster)


@pytest.mark.parametrize("scenario", ["kill", "saturation"])
def test_benchmark_script_reports_the_headline_figures(scenario: str, tmp_path: Path) -> None:
    output = subprocess.check_output([
        REPOSITORY_ROOT / "bench" / "run.py", scenario, "--json", "--trials=1", "--duration=1",
        "--volume-size=8M", "--up-options=--journal-size=32M", f"--directory={tmp_path}",
        f"--journal-directory={tmp_path}"])
    rates = [row for row in json.loads(output)["results"] if row["figure"].endswith("writes/s")]
    assert rates[0]["values"][0] > 0
    assert not list(tmp_path.iterdir())


def run_deployed_script(directory: Path, *arguments: str,
                        rows: tuple[str, ...] = ("survivor",)) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [REPOSITORY_ROOT / "bench" / "deployed.py", *rows, "--json", "--trials=1",
         "--duration=1", "--capacity=64M", "--journal-size=32M", "--set=shelf.preallocate=false",
         f"--memory-directory={directory}", *arguments], capture_output=True, text=True)


def test_deployed_script_reports_rate_latency_and_cpu(tmp_path: Path) -> None:
    result = run_deployed_script(tmp_path)
    assert result.returncode == 0, result.stderr
    figures = {row["figure"]: row["values"][0] for row in json.loads(result.stdout)["results"]}
    assert min(figures["writes/s"], figures["read p99 (ms)"], figures["CPU of pair0-b (cores)"]) > 0
    assert "CPU of pair0-a (cores)" not in figures
    assert figures["changes of owner"] == figures["lost mirrors"] == 1
    assert not list(tmp_path.iterdir())


def test_deployed_script_reports_the_target_load_threads_and_sent_bytes(tmp_path: Path) -> None:
    result = run_deployed_script(tmp_path, "--target-rate=4000",
                                 rows=("target", "target-capacity", "sent"))
    assert result.returncode == 0, result.stderr
    figures = {(row["scenario"], row["figure"]): row["values"][0]
               for row in json.loads(result.stdout)["results"]}
    assert figures["target", "requests/s"] > 0
    assert any(figure.startswith("thread b/") for _, figure in figures)
    assert figures["sent", "sent by controllers per host byte"] > 1


def test_deployed_script_measures_a_scan_and_the_other_protocols(tmp_path: Path) -> None:
    # The scan keeps 32 distinct blocks of 1 MiB in flight, in a fifth of the capacity.
    result = run_deployed_script(tmp_path, "--capacity=256M",
                                 rows=("scan", "target-nvme", "volume-nbd"))
    assert result.returncode == 0, result.stderr
    values = [row["values"][0] for row in json.loads(result.stdout)["results"]
              if row["figure"] in ("scan (GB/s)", "requests/s")]
    assert len(values) == 3 and min(values) > 0


def test_deployed_script_fails_if_a_pool_is_not_full(tmp_path: Path) -> None:
    generator = tmp_path / "partial-generator"
    generator.write_text(f'#!/bin/sh\nexec "{BUILD_DIRECTORY}/pairstore" "$@" --size=4M\n')
    generator.chmod(0o755)
    result = run_deployed_script(tmp_path, f"--load-generator={generator}")
    assert result.returncode == 1 and "full, expected 70% or more" in result.stderr


def test_deployed_script_measures_one_hot_volume(tmp_path: Path) -> None:
    result = run_deployed_script(tmp_path, rows=("hot-writes", "hot-nvme"))
    assert result.returncode == 0, result.stderr
    values = [row["values"][0] for row in json.loads(result.stdout)["results"]
              if row["figure"].startswith(("writes/s", "reads/s", "server CPU per million"))]
    assert len(values) == 6 and min(values) > 0

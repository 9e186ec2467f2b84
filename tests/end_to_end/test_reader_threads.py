"""Reads on reader threads, beside checkpoints and through failures, on any core count."""

import json
import subprocess

import pytest

from harness.cluster import SHELVES
from harness.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


# Most reads come from the store, and both caches evict.
@pytest.mark.cluster_settings({
    "threads.mode": "always",
    "checkpoint.interval": "100ms",
    "store.map_cache_size": "1M",
    "store.read_cache_size": "256K",
})
def test_reader_threads_through_a_shelf_failure_and_takeovers(cluster, workload, tmp_path):
    ready_file = tmp_path / "ready"
    command = cluster.make_command(
        "bench", "--size=8M", "--block-size=8K", "--read-fraction=0.7", "--rate=2000",
        "--duration=1h", "--timeout=60s", "--json", "--ready-file", ready_file,
    )
    with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
        try:
            wait_until(ready_file.exists, "the load starts")
            workload.wait_for_progress()
            for node in (SHELVES[0], "pair0-a"):
                cluster.run_dev("kill", node)
                workload.wait_for_progress()
                cluster.run_dev("start", node)
                cluster.wait_for_pools(mirror_state="in_sync", degraded_bytes=0)
            cluster.run("giveback", "pair0-a")
            workload.verify_contents()
        finally:
            bench.terminate()
        output, _ = bench.communicate(timeout=DEFAULT_TIMEOUT_SECONDS)
    assert bench.returncode == 0, json.loads(output)

"""A restored etcd answers 503 until it has caught up, never "does not exist".

etcd is backed up during a resize of a volume, which later moves to pair1. etcd is restored while
pair1 is offline. The manager then answers that the volume does not exist.

--control: the backup is taken after the resize has returned.
"""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from cluster.etcd import EtcdProxy, read_prefix, restart_manager_with_proxy
from harness.api import get_address
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.pairs import list_pair_nodes
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import DEFAULT_TIMEOUT_SECONDS


def back_up_etcd(cluster):
    cluster.run_dev("pause", "etcd")
    shutil.copytree(cluster.directory / "etcd", cluster.directory / "backup")
    cluster.run_dev("resume", "etcd")


def run_case():
    with (start_cluster(pair_count=2, settings=STALL_TOLERANT_SETTINGS) as cluster,
          EtcdProxy(get_address(cluster, "etcd")) as proxy, ThreadPoolExecutor() as executor):
        cluster.create_volume("records", "1M", "pair0-a")
        cluster.wait_for_pools(journal_used_bytes=0)
        restart_manager_with_proxy(cluster, proxy)
        proxy.hold_at("after intent")
        resize = executor.submit(cluster.run, "volume", "resize", "records", "--size", "2M")
        assert proxy.is_holding.wait(DEFAULT_TIMEOUT_SECONDS), "the resize has not begun"
        # The manager's reconciler would complete the intent.
        os.kill(cluster.get_process_id("manager"), signal.SIGSTOP)
        proxy.release_transaction(should_forward=True)
        assert read_prefix(cluster, "intents/"), "etcd has no intent"
        if not IS_CONTROL:
            back_up_etcd(cluster)
        cluster.run_dev("resume", "manager")
        resize.result()
        if IS_CONTROL:
            back_up_etcd(cluster)
        cluster.run("volume", "move", "records", "--to", "pair1-a")

        cluster.run_dev("kill", *list_pair_nodes("pair1")[:4], "etcd")
        shutil.rmtree(cluster.directory / "etcd")
        (cluster.directory / "backup").rename(cluster.directory / "etcd")
        cluster.run_dev("start", "etcd")
        result = cluster.run("volume", "show", "records", "--timeout", "2s", expected_status=None)
        return "does not exist" in result.stderr, f"volume show: {result.stderr.strip()}"


run_script(run_case)

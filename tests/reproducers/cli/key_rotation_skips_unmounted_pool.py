"""`key rotate` reports success for a pool whose nodes have not mounted their file systems.

Trigger: The nodes of pair1 start with empty directories. `key rotate` runs, and then its `mv`.
Effect: The pools of pair1 still need the old key, which the `mv` has destroyed.
--control leaves the file systems mounted.
"""

import os
import shutil

from harness.cluster import PAIR_NODES, get_output
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import poll_until

VOLUME = "records"
DATA = os.urandom(4096)
NODES = [node.replace("pair0", "pair1") for node in PAIR_NODES]
STORAGE_NODES = [node for node in NODES if "watchdog" not in node]


def restart_pair(cluster, change_directory):
    for node in NODES:
        cluster.stop_node(node)
    for node in STORAGE_NODES:
        change_directory(cluster.directory / node)
    cluster.run_dev("start", *reversed(NODES))


def unmount_directory(path):
    path.rename(path.with_suffix(".unmounted"))


def mount_directory(path):
    if path.with_suffix(".unmounted").exists():
        shutil.rmtree(path)
        path.with_suffix(".unmounted").rename(path)


def run_case():
    with start_cluster(pair_count=2, pool_size="64M") as cluster:
        cluster.create_volume(VOLUME, "4M", "pair1-a")
        with Gateway(cluster, [VOLUME]) as gateway:
            handle = gateway.connect(VOLUME)
            handle.pwrite(DATA, 0)
            handle.shutdown()
        if not IS_CONTROL:
            restart_pair(cluster, unmount_directory)
            poll_until(lambda: "are empty" in cluster.get_pool("pair1-a-pool0")["reason"], 20)
        pool = cluster.get_pool("pair1-a-pool0")
        print(f"before the rotation: {pool['state']} {pool['reason']}")

        key_path = cluster.directory / "encryption-key"
        new_key_path = cluster.directory / "encryption-key.new"
        new_key_path.touch(0o600)
        new_key_path.write_text(os.urandom(32).hex() + "\n")
        result = cluster.run("key", "rotate", "--timeout", "5s", expected_status=None)
        print(get_output(result))
        if result.returncode != 0:
            return False, "key rotate is refused"
        new_key_path.replace(key_path)

        restart_pair(cluster, mount_directory)
        if not poll_until(lambda: cluster.get_pool("pair1-a-pool0")["state"] == "online", 20):
            reason = cluster.get_pool("pair1-a-pool0")["reason"]
            return "does not unlock" in reason, f"key rotate succeeded, and now: {reason}"
        with Gateway(cluster, [VOLUME], "--read-only") as gateway:
            is_intact = gateway.connect(VOLUME).pread(len(DATA), 0) == DATA
        return not is_intact, f"the pool is online; the data is intact: {is_intact}"


run_script(run_case)

"""`key rotate` skips a pair that its cluster file lacks, and exits with 0.

Trigger: pair1 is added. `key rotate` runs with the file of a node of pair0, and then its `mv`.
Effect: After a restart of both controllers, no key file unlocks the pools of pair1.
--control uses a cluster file that has both pairs.
"""

import dataclasses
import os
import shutil

from harness.cluster import PAIR_NODES, get_output
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import poll_until

VOLUME = "records"
POOL = "pair1-a-pool0"
DATA = os.urandom(4096)
NODES = [node.replace("pair0", "pair1") for node in PAIR_NODES]


def run_case():
    with start_cluster(pool_size="64M") as cluster:
        first_pair_file = cluster.directory / "cluster-of-pair0.toml"
        shutil.copy(cluster.config_path, first_pair_file)
        cluster.run_dev("add-pair")
        cluster.wait_for_pools(takeover_possible=True)
        cluster.create_volume(VOLUME, "4M", "pair1-a")
        with Gateway(cluster, [VOLUME]) as gateway:
            handle = gateway.connect(VOLUME)
            handle.pwrite(DATA, 0)
            handle.shutdown()

        new_key_path = cluster.directory / "encryption-key.new"
        new_key_path.touch(0o600)
        new_key_path.write_text(os.urandom(32).hex() + "\n")
        node = cluster if IS_CONTROL else dataclasses.replace(cluster, host_file=first_pair_file)
        result = node.run("key", "rotate", expected_status=None)
        print(get_output(result))
        if result.returncode != 0:
            return False, "key rotate is refused"
        print("status mentions the rotation of pair1 before the mv:",
              any("pair1" in line and "rotat" in line
                  for line in cluster.run("status").stdout.splitlines()))
        new_key_path.replace(cluster.directory / "encryption-key")
        print("status mentions a key after the mv:", "key" in cluster.run("status").stdout)

        for name in NODES:
            cluster.stop_node(name)
        cluster.run_dev("start", *reversed(NODES))
        if not poll_until(lambda: cluster.get_pool(POOL)["state"] == "online", 20):
            reason = cluster.get_pool(POOL)["reason"]
            return "does not unlock" in reason, f"key rotate succeeded, and now: {reason}"
        with Gateway(cluster, [VOLUME], "--read-only") as gateway:
            is_intact = gateway.connect(VOLUME).pread(len(DATA), 0) == DATA
        return not is_intact, f"the pool is online; the data is intact: {is_intact}"


run_script(run_case)

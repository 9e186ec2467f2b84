"""A move loses no acknowledged write.

The cluster file of a second manager lists pair0 with one pool instead of two, as it does if the
pair was rebuilt with more pools and that file was not replaced. That manager takes the unlisted
source of a move for a removed pool, and discards the destination's record of the activation. The
first manager then reverts the move, and both pools serve the volume.

--control: both managers have the current cluster file.
"""

import subprocess
import time

from harness.cluster import BINARY
from harness.gateway import Gateway
from harness.moves import (limit_checkpoints, list_moves, overwrite_volume,
                           start_move_and_wait_for_commit)
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until


def start_manager_with_stale_file(cluster):
    tables = cluster.config_path.read_text().split("\n\n")
    tables = [table for table in tables if IS_CONTROL or 'name = "pair0-b-pool0"' not in table]
    tables.append('[[managers]]\nname = "manager2"\naddress = "127.0.0.1:9500"\n')
    path = cluster.directory / "manager2.toml"
    path.write_text("\n\n".join(tables))
    return subprocess.Popen([BINARY, "--config", path, "manager", "manager2"],
                            stderr=subprocess.DEVNULL)


def run_case():
    with start_cluster(pair_count=2) as cluster:
        cluster.create_volume("data", "1M", "pair0-b")
        overwrite_volume(cluster, {})
        start_move_and_wait_for_commit(cluster, "pair0")
        with Gateway(cluster, ["data"]) as gateway:
            handle = gateway.connect("data")
            handle.pwrite(b"1" * 512, 0)
            cluster.run_dev("kill", "manager")
            manager = start_manager_with_stale_file(cluster)
            try:
                time.sleep(12)
                assert manager.poll() is None, "manager2 has exited"
                limit_checkpoints(cluster, "pair0", "0")
                cluster.run_dev("start", "manager")
                wait_until(lambda: not list_moves(cluster), "the move ends")
                time.sleep(3)
            finally:
                manager.kill()
                manager.wait()
            handle.pwrite(b"2" * 512, 0)
            pools = [volume["pool"] for volume in cluster.run_json("volume", "list")["volumes"]]
            with Gateway(cluster, ["data"], "--read-only") as second_gateway:
                data = bytes(second_gateway.connect("data").pread(512, 0)[:4])
        return data != b"2222", (f"b'2222' was acknowledged, a new attachment reads {data!r}, and "
                                 f"the volume is in {pools}")


run_script(run_case)

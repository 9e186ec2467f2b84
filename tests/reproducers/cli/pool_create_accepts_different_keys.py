"""A runbook remedy clears its message without loss.

The two controllers of a new pair have different key files, as after running the command of
docs/encryption.md on each. `pool create` succeeds, and encrypts each pool with its home owner's
key. `status` then says "key_file does not unlock it", and the runbook "Copy the original key file
to it and restart it". That overwrites the only key of the other pool, whose data is then unreadable
for good.

--control gives both controllers the same key.
"""

import os
import shutil
import subprocess
import time

from harness.attachment import Attachment, write_bytes
from harness.cluster import CONTROLLERS, SHELVES, get_output
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.units import MIB
from harness.waiting import wait_until


def start_controller(cluster, name, config_path):
    with (cluster.directory / "log" / f"{name}.log").open("ab") as log_file:
        return subprocess.Popen(
            [
                cluster.binary,
                "controller",
                name,
                "--config",
                config_path,
                "--pid-file",
                cluster.directory / "run" / f"{name}.pid",
            ],
            stdout=log_file,
            stderr=log_file,
        )


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="64M", journal_size="32M")
        cluster.run_dev("down")
        for node in (*CONTROLLERS, *SHELVES, "etcd"):
            shutil.rmtree(cluster.directory / node)
        key_path, other_key_path = (
            cluster.directory / name for name in ("encryption-key", "key-b")
        )
        shutil.copy(key_path, other_key_path)
        if not IS_CONTROL:
            other_key_path.write_text(os.urandom(32).hex())
        other_config_path = cluster.directory / "cluster-b.toml"
        other_config_path.write_text(
            cluster.config_path.read_text().replace('"encryption-key"', '"key-b"')
        )
        cluster.run_dev("start", *SHELVES, "pair0-a", "etcd", "manager")
        process = start_controller(cluster, "pair0-b", other_config_path)

        result = cluster.run("pool", "create", "pair0", expected_status=None)
        if result.returncode != 0:
            return False, f"`pool create` was refused: {get_output(result)}"
        cluster.create_volume("records", "1M", controller="pair0-b")
        with Attachment(cluster, "records") as handle:
            write_bytes(handle, os.urandom(MIB))
        wait_until(lambda: cluster.get_pool()["mirror_state"] == "in_sync", "the mirror is in sync")
        print("pair0-a-pool0:", cluster.get_pool()["takeover_obstacle"])

        shutil.copy(key_path, other_key_path)
        process.terminate()
        process.wait()
        start_controller(cluster, "pair0-b", other_config_path)
        time.sleep(5)
        pool = cluster.get_pool("pair0-b-pool0")
        return pool["state"] != "online", f"pair0-b-pool0 is {pool['state']}: {pool['reason']}"


run_script(check_case)

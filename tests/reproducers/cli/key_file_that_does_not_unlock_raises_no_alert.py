"""A key file that does not unlock the pools is not reported.

Trigger: After a rotation, the former key file returns.
Effect: `key_rotation_pending` stays false, and no pool can be unlocked after a restart.
--control keeps the new key file.
"""

import os

from harness.cluster import CONTROLLERS
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import poll_until


def run_case():
    with start_cluster(pool_size="64M") as cluster:
        key_path = cluster.directory / "encryption-key"
        former_key = key_path.read_text()
        new_key_path = cluster.directory / "encryption-key.new"
        new_key_path.touch(0o600)
        new_key_path.write_text(os.urandom(32).hex() + "\n")
        cluster.run("key", "rotate")
        new_key_path.replace(key_path)
        if not IS_CONTROL:
            key_path.write_text(former_key)

        if poll_until(lambda: cluster.get_pool()["key_rotation_pending"], 3 if IS_CONTROL else 65):
            return False, "the key file is reported"
        cluster.run_dev("kill", *CONTROLLERS)
        cluster.run_dev("start", *CONTROLLERS)
        if poll_until(lambda: cluster.get_pool()["state"] == "online", 10):
            return False, "the key file unlocks the pool"
        return True, f"nothing was reported, and after a restart: {cluster.get_pool()['reason']}"


run_script(run_case)

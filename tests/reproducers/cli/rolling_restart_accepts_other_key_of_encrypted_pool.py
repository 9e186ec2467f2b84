"""A controller refuses to restart with a key file that does not unlock its encrypted pools.

The pools were created with encryption, and encryption.enabled, which affects only new pools, is
now false. After the key file changes, `rolling-restart` restarts pair0-a, which can then take no
pool.

--control leaves encryption.enabled true.
"""

import secrets

from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="64M", journal_size="32M")
        if not IS_CONTROL:
            cluster.edit_config(r"^\[encryption\]\nenabled = true", "[encryption]\nenabled = false")
            cluster.run("rolling-restart")
        (cluster.directory / "encryption-key").write_text(secrets.token_hex())
        cluster.run("rolling-restart", "--timeout", "8s", expected_status=None)
        obstacle = cluster.get_pool()["takeover_obstacle"]
        return "does not unlock" in obstacle, f"takeover_obstacle is {obstacle!r}"


run_script(check_case)

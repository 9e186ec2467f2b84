"""`host rotate` writes the new host file, or its error says how to get it.

An unrelated pair is offline. `host rotate` exits with 1 and writes no file, but the old credential
is revoked: the attached host gets errors, and the message does not name `host export`.

--control keeps the other pair online.
"""

import dataclasses

import nbd

from harness.gateway import Gateway
from harness.journal_loss import stop_controllers
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def run_case():
    with start_cluster(pair_count=2) as cluster:
        old_path, new_path = cluster.directory / "old.toml", cluster.directory / "new.toml"
        cluster.run("host", "create", "db1", "--output", old_path)
        cluster.run("volume", "map", cluster.create_volume("records"), "db1")
        with Gateway(dataclasses.replace(cluster, host_file=old_path), ["records"]) as gateway:
            handle = gateway.connect("records")
            handle.pwrite(bytes(512), 0)
            if not IS_CONTROL:
                stop_controllers(cluster, "pair1")
            result = cluster.run("host", "rotate", "db1", "--output", new_path, "--timeout", "2s",
                                 expected_status=None)
            try:
                handle.pwrite(bytes(512), 0)
                is_revoked = False
            except nbd.Error:
                is_revoked = True
        has_bug = is_revoked and not new_path.exists() and "host export" not in result.stderr
        return has_bug, (f"revoked: {is_revoked}, new file: {new_path.exists()}, status "
                         f"{result.returncode}: {result.stderr.strip()}")


run_script(run_case)

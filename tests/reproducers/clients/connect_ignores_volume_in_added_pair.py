"""`pairstore connect` finds a new pool, and `--once` exits with 1 if a path is missing.

A host's volume moves to a pair that was added after `host create`. `attach` finds it through the
manager. `connect --once` lists no volume, connects nothing, prints no error, and exits with 0.
The command runs with a private /etc that has open-iscsi's two files, and without iscsiadm, so any
path that it wants is reported as missing.
--control runs `host export` first.
"""

import dataclasses
import json

from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost, read_first_byte

PRIVATE_ETC = ["unshare", "--mount", "sh", "-ec", """
mount -t tmpfs none /etc; mkdir -p /etc/iscsi /etc/multipath/conf.d
touch /etc/iscsi/initiatorname.iscsi /etc/multipath/conf.d/pairstore.conf
PATH=/nonexistent exec "$@"
""", "sh"]


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pool_size="128M")
    cluster.create_volume("records")
    host = ScriptedHost(cluster, "iscsi", "db1", "records")
    cluster.run_dev("add-pair")
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("volume", "move", "records", "--to", "pair1")
    if IS_CONTROL:
        host.host_file.unlink()
        cluster.run("host", "export", "db1", "--output", host.host_file)
    view = dataclasses.replace(cluster, host_file=host.host_file)
    read_first_byte(stack, directory, view, "records")
    result = view.with_prefix(PRIVATE_ETC).run("connect", "--once", "--json", expected_status=None)
    names = [entry["volume"] for entry in json.loads(result.stdout)["volumes"]]
    return result.returncode == 0 and not names, (
        f"`connect --once` exited with {result.returncode}, listed {names}, and printed "
        f"{result.stderr[:100]!r}")


run_scenario(run_case)

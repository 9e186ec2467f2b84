"""Cluster set-up and exit statuses that the scripts of this directory share."""

import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from harness.cluster import Cluster

MIB = 1 << 20
IS_CONTROL = "--control" in sys.argv
BINARY = Path(os.environ.get("PAIRSTORE_BINARY", "build/pairstore")).resolve()


@contextlib.contextmanager
def start_cluster(pair_count=1, pool_size="256M", journal_size="16M", settings=None):
    """Yield a local cluster with journal.sync, in a temporary directory."""
    with tempfile.TemporaryDirectory(prefix="pairstore-") as directory:
        with Cluster(Path(directory) / "cluster", binary=BINARY) as cluster:
            cluster.start(
                "--pairs",
                pair_count,
                pool_size=pool_size,
                journal_size=journal_size,
                settings={"journal.sync": "true", **(settings or {})},
            )
            yield cluster


def start_second_manager(cluster, port=9500):
    with cluster.config_path.open("a") as config_file:
        config_file.write(f'\n[[managers]]\nname = "manager2"\naddress = "127.0.0.1:{port}"\n')
    cluster.run_dev("start", "manager2")


def list_pair_nodes(pair):
    return [
        f"{pair}-{node}"
        for node in ("a-watchdog", "b-watchdog", "a", "b", "shelf0", "shelf1", "shelf2")
    ]


def replace_pair_disks(cluster, pair):
    """Restart the nodes of pair with empty directories."""
    nodes = list_pair_nodes(pair)
    cluster.run_dev("kill", *nodes[:2])
    cluster.run_dev("kill", *nodes[2:])
    for node in nodes[2:]:
        shutil.rmtree(cluster.directory / node)
    cluster.run_dev("start", *reversed(nodes))


def delete_pair_from_cluster_file(cluster, pair):
    tables = cluster.config_path.read_text().split("\n\n")
    replacement = cluster.directory / "cluster.new"
    replacement.write_text("\n\n".join(table for table in tables if f'name = "{pair}' not in table))
    replacement.rename(cluster.config_path)


def run_script(run_case):
    """Run run_case in a new network namespace. It returns (has_bug, message)."""
    if os.environ.get("PAIRSTORE_SCRIPT_NAMESPACE") != "1":
        os.environ["PAIRSTORE_SCRIPT_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        has_bug, message = run_case()
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {str(error).splitlines()[0] if str(error) else repr(error)}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {message}")
    sys.exit(1 if has_bug else 0)

"""etcd can be replaced with an empty directory, one node at a time.

One of three members is stopped, its directory is emptied, and `pairstore etcd NAME` starts it.

--control keeps the directory.
"""

import shutil

from harness.etcd_members import start_etcd_members
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until


def count_starts(cluster):
    return cluster.read_logs()["etcd2"].count("ready to serve client requests")


def run_case():
    with start_cluster() as cluster, start_etcd_members(cluster) as members:
        cluster.create_volume("records")
        wait_until(lambda: count_starts(cluster), "the member serves")
        members.kill_member("etcd2")
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / "etcd2")
        start_count = count_starts(cluster)
        members.start_member("etcd2")
        wait_until(lambda: members.processes["etcd2"].poll() is not None
                   or count_starts(cluster) > start_count, "the member serves or exits")
        if (status := members.processes["etcd2"].poll()) is not None:
            return True, (f"the member exits with {status}: "
                          f"{cluster.read_logs()['etcd2'].splitlines()[-1]}")
        members.kill_member("etcd1")
        wait_until(lambda: cluster.run("pair", "list", expected_status=None).returncode == 0,
                   "etcd has a leader")
        result = cluster.run("volume", "create", "second", "--size", "1M", expected_status=None)
        return result.returncode != 0, (
            f"with another member down, `volume create` exits with {result.returncode}")


run_script(run_case)

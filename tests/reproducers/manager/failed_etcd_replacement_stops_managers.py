"""The managers work while a majority of etcd runs, and an emptied member can rejoin.

One of five members is down while another starts with an empty directory. That removes its old ID,
but etcd refuses an addition while a member is down. The cluster now has fewer members than the
cluster file, so the emptied member never starts again and a restarted manager refuses every member,
also after the stopped one has returned.

--control keeps the directory.
"""

import shutil

from harness.etcd_members import start_etcd_members
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until

MEMBERS = ("etcd", "etcd1", "etcd2", "etcd3", "etcd4")


def count_starts(cluster, name):
    return cluster.read_logs()[name].count("ready to serve client requests")


def restart_member(cluster, members, name):
    start_count = count_starts(cluster, name)
    members.start_member(name)
    wait_until(lambda: members.processes[name].poll() is not None
               or count_starts(cluster, name) > start_count, f"{name} serves or exits", 60)


def run_case():
    with start_cluster() as cluster, start_etcd_members(cluster, MEMBERS) as members:
        for name in ("etcd3", "etcd4"):
            wait_until(lambda: count_starts(cluster, name), f"{name} serves")
            members.kill_member(name)
        wait_until(lambda: cluster.run("pair", "list", expected_status=None).returncode == 0,
                   "etcd has a leader")
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / "etcd4")
        restart_member(cluster, members, "etcd4")
        restart_member(cluster, members, "etcd3")
        if members.processes["etcd4"].poll() is not None:
            restart_member(cluster, members, "etcd4")
        status = members.processes["etcd4"].poll()
        cluster.run_dev("kill", "manager")
        cluster.run_dev("start", "manager", expected_status=None)
        result = cluster.run("volume", "create", "data", "--size", "1M", expected_status=None)
        return status is not None or result.returncode != 0, (
            f"the exit status of etcd4 is {status}, and that of `volume create` is "
            f"{result.returncode}: {result.stderr.strip()}")


run_script(run_case)

"""The managers work while a majority of etcd runs.

One of five members is frozen while another starts with an empty directory. The frozen member's
kernel accepts connections, so it counts as running, and the emptied member's ID is removed. etcd
refuses the addition, and the cluster has fewer members than the cluster file. A manager that
restarts then refuses every request, although three members run. That lasts after the frozen member
has resumed, until the emptied one is started again.

--control kills the member instead of freezing it.
"""

import shutil

from harness.etcd_members import start_etcd_members
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until

MEMBERS = ("etcd", "etcd1", "etcd2", "etcd3", "etcd4")


def run_case():
    with start_cluster() as cluster, start_etcd_members(cluster, MEMBERS) as members:
        for name in ("etcd3", "etcd4"):
            wait_until(lambda: "ready to serve client requests" in cluster.read_logs()[name],
                       f"{name} serves")
        (members.kill_member if IS_CONTROL else members.pause_member)("etcd3")
        members.kill_member("etcd4")
        shutil.rmtree(cluster.directory / "etcd4")
        # etcd refuses an addition only after it has closed the frozen member's streams.
        wait_until(lambda: all(cluster.read_logs()[name].count("became inactive") >= 2
                               for name in ("etcd", "etcd1", "etcd2")), "both are inactive", 60)
        members.start_member("etcd4")
        wait_until(lambda: members.processes["etcd4"].poll() is not None, "etcd4 exits", 60)
        print(cluster.read_logs()["etcd4"].splitlines()[-1])
        members.resume_member("etcd3")
        cluster.run_dev("kill", "manager")
        cluster.run_dev("start", "manager", expected_status=None)
        result = cluster.run("volume", "create", "data", "--size", "1M", expected_status=None)
        return "lists 5 etcd members" in result.stderr, (
            f"`volume create` exits with {result.returncode}: {result.stderr.strip()}")


run_script(run_case)

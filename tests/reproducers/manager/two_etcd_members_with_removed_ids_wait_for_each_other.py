# Known issue: shows in every run.
"""Nodes that have started without their file systems work again once those are mounted.

Two of three etcd members start in turn while their directories are not mounted, so each is
replaced. The operator stops both, mounts the file systems and starts both. Each has a removed ID,
refuses its replacement until the other runs, and exits. The managers refuse every change, however
often the members are restarted.

--control starts only one of the two members without its file system.
"""

import shutil

from harness.etcd_members import MEMBERS, start_etcd_members
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until

RESTARTED_MEMBERS = MEMBERS[1:]
UNMOUNTED_MEMBERS = RESTARTED_MEMBERS[:1] if IS_CONTROL else RESTARTED_MEMBERS
MAX_START_COUNT = 4


def count_joins(cluster, name):
    return cluster.read_logs()[name].count("published {Name:")


def try_join_cluster(cluster, members, name):
    """Start the member name. Return True once it has joined, or False once it has exited."""
    join_count = count_joins(cluster, name)
    members.start_member(name)
    process = members.processes[name]
    wait_until(lambda: process.poll() is not None or count_joins(cluster, name) > join_count,
               f"{name} joins or exits", 60)
    return process.poll() is None


def run_case():
    with start_cluster() as cluster, start_etcd_members(cluster) as members:
        cluster.create_volume("records")
        wait_until(lambda: all(count_joins(cluster, name) for name in MEMBERS), "all members join")
        for name in UNMOUNTED_MEMBERS:
            members.kill_member(name)
            (cluster.directory / name).rename(cluster.directory / f"{name}.unmounted")
            (cluster.directory / name).mkdir()
            print(f"{name} joins without its file system:",
                  try_join_cluster(cluster, members, name))
        for name in RESTARTED_MEMBERS:
            members.kill_member(name)
        for name in UNMOUNTED_MEMBERS:
            shutil.rmtree(cluster.directory / name)
            (cluster.directory / f"{name}.unmounted").rename(cluster.directory / name)

        stopped_names = RESTARTED_MEMBERS
        for _ in range(MAX_START_COUNT):
            stopped_names = [name for name in stopped_names
                             if not try_join_cluster(cluster, members, name)]
        result = cluster.run("volume", "create", "second", "--size", "1M", "--timeout", "2s",
                             expected_status=None)
        return bool(stopped_names), (
            f"members that exit at each of {MAX_START_COUNT} starts: {stopped_names}; "
            f"`volume create` exits with {result.returncode}: {result.stderr.strip()}")


run_script(run_case)

"""A node that has started without its file system works again once that is mounted.

One of three etcd members starts while its directory is not mounted. `pairstore etcd` takes the
empty mount point for a replacement, and removes the member's ID from the cluster. The operator
stops the member, mounts the file system and starts it. etcd then exits at every start, because the
directory has the removed ID. Once one more member stops, the managers refuse every change.

--control leaves out the start with the empty directory.
"""

import shutil

from harness.etcd_members import start_etcd_members
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until

MEMBER = "etcd2"


def count_starts(cluster):
    return cluster.read_logs()[MEMBER].count("published {Name:")


def start_and_wait(cluster, members):
    """Start MEMBER. Return its exit status, or None once it has joined the cluster."""
    start_count = count_starts(cluster)
    members.start_member(MEMBER)
    process = members.processes[MEMBER]
    wait_until(lambda: process.poll() is not None or count_starts(cluster) > start_count,
               f"{MEMBER} joins or exits", 60)
    return process.poll()


def run_case():
    with start_cluster() as cluster, start_etcd_members(cluster) as members:
        cluster.create_volume("records")
        wait_until(lambda: count_starts(cluster), f"{MEMBER} joins")
        members.kill_member(MEMBER)
        if not IS_CONTROL:
            mount_point = cluster.directory / MEMBER
            original_directory = mount_point.rename(cluster.directory / "unmounted")
            mount_point.mkdir()
            print("exit status without the file system:", start_and_wait(cluster, members))
            members.kill_member(MEMBER)
            shutil.rmtree(mount_point)
            original_directory.rename(mount_point)

        exit_statuses = []
        while len(exit_statuses) < 3 and (status := start_and_wait(cluster, members)) is not None:
            exit_statuses.append(status)
        if len(exit_statuses) < 3:
            members.kill_member(MEMBER)
            assert start_and_wait(cluster, members) is None, f"{MEMBER} exits after a restart"
            archive_count = len(list((cluster.directory / MEMBER).glob("member.removed-*")))
            return archive_count != (0 if IS_CONTROL else 1), (
                f"{MEMBER} joins with its original directory, which has {archive_count} archives")
        members.kill_member("etcd1")
        result = cluster.run("volume", "create", "second", "--size", "1M", "--timeout", "1s",
                             expected_status=None)
        return True, (f"{MEMBER} exits with {exit_statuses} on its original directory; with etcd1 "
                      f"down, `volume create` exits with {result.returncode}: "
                      f"{result.stderr.strip()}")


run_script(run_case)

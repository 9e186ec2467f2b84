"""etcd members that are added to a running member form a second cluster.

Promise: no name is duplicated and no revoked credential is revived. docs/cluster.md: list three or
five etcd members in the cluster file, and run `pairstore etcd NAME` for each.

Case: a cluster with one manager and one etcd member gets two further members and a second manager,
and all of them restart with the new cluster file. The first member keeps its own cluster, and the
new ones form another. Nothing reports that. After one restart of the first manager's machine, the
managers use different clusters. While the first manager is down again, `volume create` duplicates
a name, and `host set-nqn` revives the credential that `host rotate` has revoked.

--control   The first member's directory is emptied, so the three members form one cluster.
"""

import dataclasses
import shutil
import subprocess
import time

from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster

ADDED_TABLES = """
[[etcd]]
name = "etcd1"
address = "127.0.0.1:9600"

[[etcd]]
name = "etcd2"
address = "127.0.0.1:9610"

[[managers]]
name = "manager2"
address = "127.0.0.1:9500"
"""


def start_member(cluster, name):
    with (cluster.directory / "log" / f"{name}.log").open("a") as log_file:
        return subprocess.Popen(cluster.make_command("etcd", name), stderr=log_file)


def can_write(cluster, host_file):
    try:
        with Gateway(dataclasses.replace(cluster, host_file=host_file), ["data"]) as gateway:
            gateway.connect("data").pwrite(bytes(512), 0)
    except AssertionError:
        return False
    return True


def check_managers(cluster, members, host_file):
    time.sleep(5)
    if any(member.poll() is not None for member in members):
        return False, "an etcd member refused to start"
    cluster.run_dev("start", "manager", "manager2")

    # The machine of the first manager and the first member restarts.
    cluster.run_dev("kill", "manager")
    members[0].terminate()
    members[0].wait()
    cluster.run("volume", "list")
    members[0] = start_member(cluster, "etcd")
    time.sleep(2)
    cluster.run_dev("start", "manager")
    if cluster.run("catalog", "rebuild", expected_status=None).returncode != 0:
        return False, "the managers refuse to work with these etcd members"

    cluster.run("host", "rotate", "db1", "--output", cluster.directory / "new.toml")
    assert not can_write(cluster, host_file), "host rotate did not revoke the credential"
    cluster.create_volume("records")
    cluster.run_dev("kill", "manager")
    cluster.run(
        "volume",
        "create",
        "records",
        "--size",
        "64M",
        "--controller",
        "pair1-a",
        expected_status=None,
    )
    cluster.run("host", "set-nqn", "db1", "--nqn", "nqn.2027-01.test:db1", expected_status=None)
    pools = [
        volume["pool"]
        for volume in cluster.run_json("volume", "list")["volumes"]
        if volume["name"] == "records"
    ]
    is_revived = can_write(cluster, host_file)
    return (
        is_revived or len(pools) > 1,
        (
            f"volume 'records' is in {pools}; the revoked credential "
            f"{'writes again' if is_revived else 'is refused'}"
        ),
    )


def run_case():
    with start_cluster(pair_count=2) as cluster:
        host_file = cluster.directory / "old.toml"
        cluster.run("host", "create", "db1", "--output", host_file)
        cluster.run("volume", "map", cluster.create_volume("data"), "db1")
        cluster.run_dev("kill", "manager", "etcd")
        if IS_CONTROL:
            shutil.rmtree(cluster.directory / "etcd")
        with cluster.config_path.open("a") as config_file:
            config_file.write(ADDED_TABLES)
        members = [start_member(cluster, name) for name in ("etcd", "etcd1", "etcd2")]
        try:
            return check_managers(cluster, members, host_file)
        finally:
            for member in members:
                member.kill()
                member.wait()


run_script(run_case)

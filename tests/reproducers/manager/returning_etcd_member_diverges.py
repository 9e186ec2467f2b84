"""An emptied etcd duplicates no name and revives no credential.

The machine of one of three members is down while the operator empties the other two, as the
runbook's "Restoring etcd" says. It returns with its old directory. The cluster ID is derived only
from the addresses, so the member rejoins, and keeps keys that differ from the others' for good.
Once the managers use different members, `host set-nqn` revives a credential that `host rotate` has
revoked, and `volume create` duplicates a name.

--control empties the third member too.
"""

import dataclasses
import json
import shutil
import time

from harness.api import send_http_request
from harness.etcd_members import MEMBERS, start_etcd_members
from harness.gateway import Gateway
from harness.pairs import start_second_manager
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until


def can_write(cluster, host_file):
    try:
        with Gateway(dataclasses.replace(cluster, host_file=host_file), ["data"]) as gateway:
            gateway.connect("data").pwrite(bytes(512), 0)
    except AssertionError:
        return False
    return True


def print_members(members):
    for name in MEMBERS:
        try:
            status = json.loads(send_http_request(members.get_member_address(name), "POST",
                                                  "/v3/maintenance/status", b"{}", {})[1])
            print(name, "has revision", status["header"]["revision"], "at raft index",
                  status["raftIndex"], "of term", status["raftTerm"])
        except OSError as error:
            print(name, error, members.cluster.read_logs()[name][-600:])


def run_case():
    with start_cluster(pair_count=2) as cluster, start_etcd_members(cluster) as members:
        host_file = cluster.directory / "old.toml"
        cluster.run("host", "create", "db1", "--output", host_file)
        cluster.run("volume", "map", cluster.create_volume("data"), "db1")
        print_members(members)
        for name in MEMBERS:
            members.kill_member(name)
        for name in MEMBERS if IS_CONTROL else MEMBERS[1:]:
            shutil.rmtree(cluster.directory / name)
        for name in MEMBERS if IS_CONTROL else MEMBERS[1:]:
            members.start_member(name)
        wait_until(lambda: cluster.run("catalog", "rebuild", expected_status=None).returncode == 0)
        for index in range(40):
            cluster.create_volume(f"filler{index}", "1M")
        print_members(members)

        # The first member's machine returns, with a manager.
        if not IS_CONTROL:
            members.start_member("etcd")
        time.sleep(5)
        start_second_manager(cluster)
        time.sleep(5)
        print_members(members)

        cluster.run("host", "rotate", "db1", "--output", cluster.directory / "new.toml")
        assert not can_write(cluster, host_file), "host rotate did not revoke the credential"
        cluster.create_volume("records")
        cluster.run_dev("kill", "manager")
        for arguments in (("volume", "create", "records", "--size", "1M", "--controller", "pair1"),
                          ("host", "set-nqn", "db1", "--nqn", "nqn.2027-01.test:db1")):
            result = cluster.run(*arguments, expected_status=None)
            print(*arguments[:2], "exits with", result.returncode, result.stderr.strip())
        pools = [volume["pool"] for volume in cluster.run_json("volume", "list")["volumes"]
                 if volume["name"] == "records"]
        is_revived = can_write(cluster, host_file)
        return is_revived or len(pools) > 1, (
            f"volume 'records' is in {pools}; the revoked credential "
            f"{'writes again' if is_revived else 'is refused'}")


run_script(run_case)

"""Replaces a local cluster's etcd with three members."""

import contextlib
import json
import shutil
import signal
import subprocess

from harness.api import get_address, send_http_request
from harness.waiting import wait_until

MEMBERS = ("etcd", "etcd1", "etcd2")


class EtcdMembers:
    def __init__(self, cluster):
        self.cluster = cluster
        self.processes = {}

    def start_member(self, name):
        with (self.cluster.directory / "log" / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(self.cluster.make_command("etcd", name),
                                                    stdout=log_file, stderr=log_file)

    def kill_member(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def pause_member(self, name):
        self.processes[name].send_signal(signal.SIGSTOP)

    def resume_member(self, name):
        self.processes[name].send_signal(signal.SIGCONT)

    def get_member_address(self, name):
        return get_address(self.cluster, "etcd", MEMBERS.index(name))

    def is_leader(self, name):
        _, body = send_http_request(self.get_member_address(name), "POST",
                                    "/v3/maintenance/status", b"{}", {})
        status = json.loads(body)
        return status.get("leader") == status["header"]["member_id"]


@contextlib.contextmanager
def start_etcd_members(cluster):
    cluster.run_dev("kill", "manager", "etcd")
    shutil.rmtree(cluster.directory / "etcd")
    with cluster.config_path.open("a") as config_file:
        for index, name in enumerate(MEMBERS[1:]):
            config_file.write(
                f'\n[[etcd]]\nname = "{name}"\naddress = "127.0.0.1:{9600 + 10 * index}"\n')
    members = EtcdMembers(cluster)
    try:
        for name in MEMBERS:
            members.start_member(name)
        cluster.run_dev("start", "manager")
        wait_until(lambda: cluster.run("catalog", "rebuild", expected_status=None).returncode == 0,
                   "etcd has a leader")
        yield members
    finally:
        for name in members.processes:
            members.kill_member(name)

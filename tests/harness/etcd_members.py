"""Replaces a local cluster's etcd with several members."""

import contextlib
import json
import shutil
import signal
import subprocess
from typing import Iterator, Sequence

from harness.api import get_address, send_http_request
from harness.cluster import Cluster
from harness.waiting import wait_until

MEMBERS = ("etcd", "etcd1", "etcd2")


class EtcdMembers:
    def __init__(self, cluster: Cluster, names: Sequence[str]) -> None:
        self.names = names
        self.cluster = cluster
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_member(self, name: str) -> None:
        with (self.cluster.directory / "log" / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(self.cluster.make_command("etcd", name),
                                                    stdout=log_file, stderr=log_file)

    def kill_member(self, name: str) -> None:
        self.processes[name].kill()
        self.processes[name].wait()

    def pause_member(self, name: str) -> None:
        self.processes[name].send_signal(signal.SIGSTOP)

    def resume_member(self, name: str) -> None:
        self.processes[name].send_signal(signal.SIGCONT)

    def get_member_address(self, name: str) -> str:
        return get_address(self.cluster, "etcd", self.names.index(name))

    def is_leader(self, name: str) -> bool:
        _, body = send_http_request(self.get_member_address(name), "POST",
                                    "/v3/maintenance/status", b"{}", {})
        status = json.loads(body)
        return bool(status.get("leader") == status["header"]["member_id"])


@contextlib.contextmanager
def start_etcd_members(cluster: Cluster, names: Sequence[str] = MEMBERS) -> Iterator[EtcdMembers]:
    cluster.run_dev("kill", "manager", "etcd")
    shutil.rmtree(cluster.directory / "etcd")
    with cluster.config_path.open("a") as config_file:
        for index, name in enumerate(names[1:]):
            config_file.write(
                f'\n[[etcd]]\nname = "{name}"\naddress = "127.0.0.1:{9600 + 10 * index}"\n')
    members = EtcdMembers(cluster, names)
    try:
        for name in names:
            members.start_member(name)
        cluster.run_dev("start", "manager")
        wait_until(lambda: cluster.run("catalog", "rebuild", expected_status=None).returncode == 0,
                   "etcd has a leader")
        yield members
    finally:
        for name in members.processes:
            members.kill_member(name)

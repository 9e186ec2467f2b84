"""An emptied etcd member rejoins, also after an interrupted attempt.

The first attempt has removed the member's ID and was killed before the addition. The cluster then
has fewer members than the cluster file, so the member is refused at each start.

--control keeps the ID and the directory.
"""

import json
import shutil
import urllib.error
import urllib.request

from harness.api import get_address
from harness.etcd_members import start_etcd_members
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until


def send_member_request(cluster, operation, body):
    url = f"http://{get_address(cluster, 'etcd')}/v3/cluster/member/{operation}"
    try:
        with urllib.request.urlopen(url, json.dumps(body).encode(), timeout=5) as response:
            return json.load(response).get("members", [])
    except (urllib.error.URLError, TimeoutError):
        return []


def remove_member(cluster, name):
    """Return whether the member is absent from a successful listing."""
    entries = send_member_request(cluster, "list", {})
    member_ids = [entry["ID"] for entry in entries if entry["name"] == name]
    if member_ids:
        send_member_request(cluster, "remove", {"ID": member_ids[0]})
    return entries and not member_ids


def run_case():
    def count_starts():
        return cluster.read_logs()["etcd2"].count("ready to serve client requests")

    with start_cluster() as cluster, start_etcd_members(cluster) as members:
        start_count = wait_until(count_starts, "the member serves")
        members.kill_member("etcd2")
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / "etcd2")
            wait_until(lambda: remove_member(cluster, "etcd2"), "the member is removed")
        members.start_member("etcd2")
        process = members.processes["etcd2"]
        wait_until(lambda: process.poll() is not None or count_starts() > start_count,
                   "the member serves or exits")
        return process.poll() is not None, f"the member's exit status is {process.poll()}"


run_script(run_case)

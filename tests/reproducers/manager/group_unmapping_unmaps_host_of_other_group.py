# Extended: it races two commands in real time.
"""`volume unmap --host-group` unmaps a host that has meanwhile joined another group of the volume.

Promise: each host of a group has the group's volumes once both commands have succeeded.
Trigger: `host set-group db new` runs during `volume unmap data old --host-group`. The volume is
mapped to both groups, and `old` has 100 other hosts.
Effect: Both exit with 0. db is in `new`, which has the volume, but db has no mapping, and its
gateway gets EPERM.
Cause: The first pass of unmap_group() assumes no group for each host of its outdated member list,
whatever the host's current group is, and no later step maps the host again.
--control starts the unmapping after `host set-group` has returned.
"""

import subprocess

import nbd

from harness.api import ApiClient
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, SetupError, run_script, start_cluster
from harness.waiting import wait_until

OTHER_HOSTS = [f"app{index:03}" for index in range(100)]


def run_case():
    with start_cluster(pool_size="64M") as cluster:
        api = ApiClient(cluster)

        def list_mapped_hosts():
            return [host["name"] for host in api.send_request("GET", "/v1/volumes/data")["hosts"]]

        cluster.create_volume("data", "4M")
        host = register_host(cluster, "db")
        register_host(cluster, "standby")
        for name in OTHER_HOSTS:
            api.send_request("POST", "/v1/hosts", {"name": name})
        for name in [*OTHER_HOSTS, "db"]:
            api.send_request("PUT", f"/v1/hosts/{name}/group", {"group": "old"})
        cluster.run("host", "set-group", "standby", "new")
        for group in ("old", "new"):
            cluster.run("volume", "map", "data", group, "--host-group")
        with Gateway(host, ["data"]) as gateway:
            handle = gateway.connect("data")
            handle.pwrite(b"1" * 4096, 0)
            if IS_CONTROL:
                cluster.run("host", "set-group", "db", "new")
            unmapping = subprocess.Popen(
                cluster.make_command("volume", "unmap", "data", "old", "--host-group"))
            wait_until(lambda: OTHER_HOSTS[0] not in list_mapped_hosts(),
                       "the unmapping has begun", interval=0.002)
            api.send_request("PUT", "/v1/hosts/db/group", {"group": "new"})
            if unmapping.wait() != 0:
                raise SetupError("the unmapping has failed")
            if "db" in list_mapped_hosts():
                return False, "db has the volume of its group"
            try:
                handle.pwrite(b"2" * 4096, 0)
            except nbd.Error as error:
                print(f"the next write: {error}")
        return True, "db is in the group 'new', but lacks that group's volume"


run_script(run_case, attempt_count=3)

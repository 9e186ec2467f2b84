# Extended: it takes a minute. test_inventory.py has a shorter case.
"""A host keeps a volume that was unmapped from its group while it joined that.

Trigger: `volume unmap --host-group` during a `host set-group` for a group with 200 volumes.
Effect: Both commands exit with 0, and the host writes the volume, also after `host leave-group`.
--control runs the unmapping after `host set-group` has returned.
"""

import subprocess

from harness.api import ApiClient
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until

VOLUMES = [f"data{index:03}" for index in range(200)]


def run_case():
    with start_cluster(pool_size="64M") as cluster:
        api = ApiClient(cluster)

        def list_mapped_hosts(volume):
            description = api.send_request("GET", f"/v1/volumes/{volume}")
            return [host["name"] for host in description["hosts"]]

        register_host(cluster, "db1")
        host = register_host(cluster, "db2")
        cluster.run("host", "set-group", "db1", "pharmacy")
        for volume in VOLUMES:
            api.send_request("POST", "/v1/volumes",
                             {"name": volume, "size_bytes": 1 << 20, "controller": "pair0-a"})
            api.send_request("PUT", f"/v1/volumes/{volume}/host-groups/pharmacy", {})

        joining = subprocess.Popen(cluster.make_command("host", "set-group", "db2", "pharmacy"))
        wait_until(lambda: "db2" in list_mapped_hosts(VOLUMES[0]), "db2 is joining", interval=0.005)
        if IS_CONTROL:
            joining.wait()
        result = cluster.run("volume", "unmap", VOLUMES[-1], "pharmacy", "--host-group",
                             expected_status=None)
        if result.returncode != 0:
            return False, "the unmapping is refused"
        joining.wait()
        if "db2" not in list_mapped_hosts(VOLUMES[-1]):
            return False, "db2 has no access"
        cluster.run("host", "leave-group", "db2")
        with Gateway(host, [VOLUMES[-1]]) as gateway:
            gateway.connect(VOLUMES[-1]).pwrite(b"x" * 4096, 0)
        return True, f"db2 writes {VOLUMES[-1]} after the unmapping, and after leaving the group"


run_script(run_case, attempt_count=3)

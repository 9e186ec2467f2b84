# Extended: it takes minutes.
"""Mappings move with a volume, and a pair can be drained.

One volume, such as a boot image, is mapped read-only to 300 hosts with names of 63 characters.
`pair drain` cannot move it.

--control maps it to 100 hosts.
"""

from harness.api import ApiClient
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def run_case():
    with start_cluster(pair_count=2) as cluster:
        cluster.create_volume("image", "1M")
        api = ApiClient(cluster)
        host_count = 100 if IS_CONTROL else 300
        for index in range(host_count):
            name = f"host{index:059}"
            api.send_request("POST", "/v1/hosts", {"name": name})
            cluster.run("volume", "map", "image", name, "--read-only")
        result = cluster.run("pair", "drain", "pair0", expected_status=None)
        volume = cluster.run_json("volume", "show", "image")
        has_moved = volume["home_owner"].startswith("pair1") and len(volume["hosts"]) == host_count
        return not has_moved, f"drain exits with {result.returncode}: {result.stderr.strip()}"


run_script(run_case)

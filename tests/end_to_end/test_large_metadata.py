"""Pool metadata that spans several pages of a query and several frames of a resync."""

import concurrent.futures
import itertools

from harness.api import ApiClient
from harness.cluster import CONTROLLERS

VOLUME_COUNT = 50
HOST_COUNT = 42


def test_volumes_with_many_mappings_are_listed_after_each_failover(cluster):
    api = ApiClient(cluster)
    volumes = [f"{'v' * 59}{index:04}" for index in range(VOLUME_COUNT)]
    hosts = [f"{'h' * 59}{index:04}" for index in range(HOST_COUNT)]
    for host in hosts:
        api.send_request("POST", "/v1/hosts", {"name": host})
    for volume in volumes:
        cluster.create_volume(volume, size="1M")

    def map_volume(volume_and_host):
        api.send_request("PUT", "/v1/volumes/{}/hosts/{}".format(*volume_and_host), {})

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(map_volume, itertools.product(volumes, hosts)))

    for controller in CONTROLLERS:
        cluster.wait_for_pools(mirror_state="in_sync", takeover_possible=True)
        cluster.run_dev("kill", controller)
        listing = cluster.run_json("volume", "list")["volumes"]
        assert [volume["name"] for volume in listing] == volumes
        assert all(len(volume["hosts"]) == HOST_COUNT for volume in listing)
        cluster.run_dev("start", controller)

"""Repeating a change that was applied, with its Idempotency-Key, has no effect.

The partner and two shelves stall, so that no log commits, and `volume release` gets status 504. The
pool applies it when they resume. The standby host attaches the volume and writes. The failover
agent repeats its request with the same key, which fences the new writer.

--control: no node stalls, so the first request gets status 200.
"""

import dataclasses
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from cluster.etcd import EtcdProxy, restart_manager_with_proxy
from harness.api import ApiClient, get_address, send_http_request
from harness.cluster import SHELVES, STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import DEFAULT_TIMEOUT_SECONDS

STALLED_NODES = ("pair0-b", *SHELVES[:2])


def request_release(api):
    headers = {"Authorization": f"Bearer {api.token}", "Idempotency-Key": "failover-1",
               "Request-Timeout": "2s"}
    return send_http_request(api.address, "PUT", "/v1/volumes/records/writer", b'{"host": ""}',
                             headers)[0]


def request_release_during_stall(cluster, api, proxy):
    """The stall begins after the manager's queries, which would wait for any uncommitted record."""
    with ThreadPoolExecutor() as executor:
        proxy.hold_at("after intent")
        request = executor.submit(request_release, api)
        assert proxy.is_holding.wait(DEFAULT_TIMEOUT_SECONDS), "the release has not begun"
        for node in STALLED_NODES:
            os.kill(cluster.get_process_id(node), signal.SIGSTOP)
        proxy.release_transaction(should_forward=True)
        status = request.result()
    cluster.run_dev("resume", *STALLED_NODES)
    assert status == 504, f"the first request got status {status}"
    return status


def create_host(cluster, name):
    path = cluster.directory / f"{name}.toml"
    cluster.run("host", "create", name, "--output", path)
    cluster.run("volume", "map", "records", name)
    return dataclasses.replace(cluster, host_file=path)


def run_case():
    with (start_cluster(settings=STALL_TOLERANT_SETTINGS) as cluster,
          EtcdProxy(get_address(cluster, "etcd")) as proxy):
        restart_manager_with_proxy(cluster, proxy)
        api = ApiClient(cluster)
        cluster.create_volume("records", "4M")
        primary, standby = create_host(cluster, "db1"), create_host(cluster, "db2")
        with Gateway(primary, ["records"]) as gateway:
            gateway.connect("records").pwrite(bytes(512), 0)
            gateway.process.kill()
        cluster.wait_for_pools(journal_used_bytes=0)
        first_status = (request_release(api) if IS_CONTROL else
                        request_release_during_stall(cluster, api, proxy))
        time.sleep(6)
        with Gateway(standby, ["records"]) as gateway:
            handle = gateway.connect("records")
            handle.pwrite(bytes(512), 0)
            statuses = f"statuses {first_status} and {request_release(api)}"
            try:
                handle.pwrite(bytes(512), 0)
            except nbd.Error as error:
                return True, f"{statuses}; the new writer gets {error.errno}"
        return False, f"{statuses}; the new writer keeps the volume"


run_script(run_case)

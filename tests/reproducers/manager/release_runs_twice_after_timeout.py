"""Repeating a change that was applied, with its Idempotency-Key, has no effect.

Two shelves stall, so `volume release` gets status 504. The pool applies it when they resume. The
standby host attaches the volume and writes. The failover agent repeats its request with the same
key, which fences the new writer.

--control: the shelves do not stall, so the first request gets status 200.
"""

import dataclasses
import time

import nbd

from harness.api import ApiClient, send_http_request
from harness.gateway import Gateway
from harness.pairs import list_pair_nodes
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def request_release(api):
    headers = {"Authorization": f"Bearer {api.token}", "Idempotency-Key": "failover-1",
               "Request-Timeout": "2s"}
    return send_http_request(api.address, "PUT", "/v1/volumes/records/writer", b'{"host": ""}',
                             headers)[0]


def create_host(cluster, name):
    path = cluster.directory / f"{name}.toml"
    cluster.run("host", "create", name, "--output", path)
    cluster.run("volume", "map", "records", name)
    return dataclasses.replace(cluster, host_file=path)


def run_case():
    with start_cluster() as cluster:
        api = ApiClient(cluster)
        cluster.create_volume("records", "4M")
        primary, standby = create_host(cluster, "db1"), create_host(cluster, "db2")
        with Gateway(primary, ["records"]) as gateway:
            gateway.connect("records").pwrite(bytes(512), 0)
            gateway.process.kill()
        cluster.wait_for_pools(journal_used_bytes=0)
        shelves = list_pair_nodes("pair0")[4:6]
        if not IS_CONTROL:
            cluster.run_dev("pause", *shelves)
        first_status = request_release(api)
        cluster.run_dev("resume", *shelves)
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

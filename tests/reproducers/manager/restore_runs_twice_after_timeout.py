"""Repeating a change that was applied, with its Idempotency-Key, has no effect.

Two shelves stall for 3 s, so a snapshot restore gets status 504. The pool applies it when they
resume. A host attaches the restored volume, writes it and detaches. The API client then repeats its
request with the same key, and the volume is restored again, without `force`. No manager fails.

--control: the shelves do not stall, so the first request gets status 200.
"""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster.etcd import EtcdProxy, restart_manager_with_proxy
from harness.api import ApiClient, get_address, send_http_request
from harness.cluster import SHELF_LOG_SETTINGS, SHELVES
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import DEFAULT_TIMEOUT_SECONDS

BLOCK_SIZE = 4096
STALLED_SHELVES = SHELVES[:2]


def exchange_block(cluster, character):
    """Return the first byte of the volume, and fill its first block with character."""
    with Gateway(cluster, ["records"]) as gateway:
        handle = gateway.connect("records")
        previous = bytes(handle.pread(BLOCK_SIZE, 0)[:1])
        handle.pwrite(character * BLOCK_SIZE, 0)
        handle.shutdown()
    return previous


def request_restore(api):
    body = json.dumps({"name": "nightly", "volumes": ["records"]}).encode()
    headers = {
        "Authorization": f"Bearer {api.token}",
        "Idempotency-Key": "restore-1",
        "Request-Timeout": "2s",
    }
    return send_http_request(api.address, "POST", "/v1/snapshots/restore", body, headers)[0]


def request_restore_during_stall(cluster, api, proxy):
    """The stall begins after the manager's queries, whose replies the shelves confirm."""
    with ThreadPoolExecutor() as executor:
        proxy.hold_at("after intent")
        request = executor.submit(request_restore, api)
        assert proxy.is_holding.wait(DEFAULT_TIMEOUT_SECONDS), "the restore has not begun"
        for shelf in STALLED_SHELVES:
            os.kill(cluster.get_process_id(shelf), signal.SIGSTOP)
        proxy.release_transaction(should_forward=True)
        status = request.result()
    cluster.run_dev("resume", *STALLED_SHELVES)
    assert status == 504, f"the first request got status {status}"
    return status


def run_case():
    with (start_cluster(settings=SHELF_LOG_SETTINGS) as cluster,
          EtcdProxy(get_address(cluster, "etcd")) as proxy):
        restart_manager_with_proxy(cluster, proxy)
        api = ApiClient(cluster)
        cluster.create_volume("records", "4M")
        exchange_block(cluster, b"S")
        cluster.run("snapshot", "create", "records@nightly")
        exchange_block(cluster, b"X")
        cluster.wait_for_pools(journal_used_bytes=0)
        first_status = (request_restore(api) if IS_CONTROL else
                        request_restore_during_stall(cluster, api, proxy))
        time.sleep(6)
        assert exchange_block(cluster, b"N") == b"S", "the first request was not applied"
        second_status = request_restore(api)
        actual = exchange_block(cluster, b"Z")
        return (
            actual != b"N",
            (
                f"statuses {first_status} and {second_status}; block 0 has "
                f"{actual!r}, expected the acknowledged b'N'"
            ),
        )


run_script(run_case)

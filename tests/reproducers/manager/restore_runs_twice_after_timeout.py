"""Repeating a change that was applied, with its Idempotency-Key, has no effect.

Two shelves stall for 3 s, so a snapshot restore gets status 504. The pool applies it when they
resume. A host attaches the restored volume, writes it and detaches. The API client then repeats its
request with the same key, and the volume is restored again, without `force`. No manager fails.

--control: the shelves do not stall, so the first request gets status 200.
"""

import json
import os
import random
import signal
import time

from harness.api import ApiClient, send_http_request
from harness.cluster import SHELF_LOG_SETTINGS
from harness.gateway import Gateway
from harness.pairs import list_pair_nodes
from harness.reproducer import IS_CONTROL, run_script, start_cluster

BLOCK_SIZE = 4096
RECONCILER_INTERVAL_SECONDS = 2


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


def run_case():
    with start_cluster(settings=SHELF_LOG_SETTINGS) as cluster:
        api = ApiClient(cluster)
        cluster.create_volume("records", "4M")
        exchange_block(cluster, b"S")
        cluster.run("snapshot", "create", "records@nightly")
        exchange_block(cluster, b"X")
        cluster.wait_for_pools(journal_used_bytes=0)
        shelves = list_pair_nodes("pair0")[4:6]
        # The set-up fails if periodic work of the manager or the pool starts between the stall and
        # the request. Keep that interval short, and independent of the time since their start.
        time.sleep(random.uniform(0, RECONCILER_INTERVAL_SECONDS))
        for shelf in [] if IS_CONTROL else shelves:
            os.kill(cluster.get_process_id(shelf), signal.SIGSTOP)
        first_status = request_restore(api)
        cluster.run_dev("resume", *shelves)
        assert IS_CONTROL or first_status == 504, f"the first request got {first_status}"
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

# Extended: it creates thousands of hosts, and a simulation covers the bug.
"""Registering hosts within their limits stops all writes of a small pool.

Trigger: the cluster has a pool of 16M, and gets up to 6,000 hosts with 16 long IQNs each, of which
none is mapped. With --control the pool has 256M.
Effect: every checkpoint fails, and writes wait without end once the journal is full.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness.api import ApiClient
from harness.attachment import Attachment, write_ranges
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.reproducer import IS_CONTROL, Verdict, run_script, start_cluster

HOST_COUNT = 6000


def run_case() -> Verdict:
    with start_cluster(pool_size="256M" if IS_CONTROL else "16M",
                       settings=STALL_TOLERANT_SETTINGS) as cluster:
        api = ApiClient(cluster)
        handle = Attachment(cluster, cluster.create_volume("data", "15M")).handle
        handle.pwrite(os.urandom(15 << 20), 0)

        def create_host(index: int) -> None:
            iqns = [f"iqn.2027-01.test:host{index}-{port}".ljust(223, "x") for port in range(16)]
            api.send_request("POST", "/v1/hosts", {"name": f"host{index}", "iqns": iqns})

        host_count = 0
        with ThreadPoolExecutor(4) as executor:
            try:
                while host_count < HOST_COUNT and not cluster.get_pool()["checkpoint_obstacle"]:
                    list(executor.map(create_host, range(host_count, host_count + 100)))
                    host_count += 100
            except AssertionError as error:  # A refusal is a valid fix.
                print(error)
        writes = ((0, os.urandom(256 << 10)) for _ in range(200))
        write_count, is_complete = write_ranges(handle, writes, timeout=25, queue_depth=1)
        return not is_complete, (
            f"with {host_count} hosts, {write_count} of 200 overwrites completed"
            f"{'' if is_complete else ', and then none for 25 s'}; checkpoint_obstacle is "
            f"'{cluster.get_pool()['checkpoint_obstacle']}'")


if __name__ == "__main__":
    run_script(run_case)

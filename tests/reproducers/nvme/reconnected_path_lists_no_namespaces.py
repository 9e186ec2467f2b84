"""A path that reconnects to a resumed partner is told that it has no namespaces.

The partner is frozen until its mirror is stale, and a host with DH-HMAC-CHAP reconnects to it
meanwhile, as Linux does after a keep-alive timeout. The resumed partner accepts the Connect, and
learns during the authentication that its state is outdated.

Expected: the path is refused, or it lists the mapped volume. An empty list makes Linux remove the
volume from that path, and the block device itself if no other path has it. With --control the host
reconnects only after the mirror is in sync again.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.nvme_initiator import NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, Verdict, run_scenario, start_cluster

ROUND_COUNT = 12


def run(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    with start_cluster(directory=directory, pool_size="512M",
                       journal_size="32M") as cluster, ThreadPoolExecutor() as executor:
        cluster.create_volume("data")
        host = NvmeInitiator(cluster, "db1", "data", host_options=())
        expected_ids = [get_namespace_id(cluster, "data")]

        def connect_and_list() -> list[int]:
            path = host.connect_path("pair0-b", secret=host.secret)
            namespace_ids = path.list_namespace_ids()
            path.drop_connections()
            return namespace_ids

        for round_number in range(1, ROUND_COUNT + 1):
            cluster.wait_for_pools(takeover_possible=True)
            # The partner builds its view of the hosts only while it has a connection.
            assert connect_and_list() == expected_ids
            cluster.run_dev("pause", "pair0-b")
            time.sleep(1.5)
            listing = None if IS_CONTROL else executor.submit(connect_and_list)
            time.sleep(0.2)
            cluster.run_dev("resume", "pair0-b")
            if IS_CONTROL:
                time.sleep(0.5)
                cluster.wait_for_pools(takeover_possible=True)
            namespace_ids = listing.result() if listing else connect_and_list()
            if namespace_ids != expected_ids:
                return (
                    True,
                    (
                        f"in round {round_number}, Identify succeeded with the active NSIDs "
                        f"{namespace_ids}, expected {expected_ids}"
                    ),
                )
        return False, f"the path listed {expected_ids} in all {ROUND_COUNT} rounds"


run_scenario(run)

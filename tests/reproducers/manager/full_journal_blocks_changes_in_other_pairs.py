"""With three or more pairs, a change needs only its own pool and a second pair.

The data disks of pair0 stall, and a host fills the journal of its first pool. That pool still
answers queries, but no command. The manager keeps choosing it as a witness for the change counter,
so no volume can be created, deleted or restored in pair1 or pair2, although both are healthy.

--control: the same happens to pair2, which is not among the first two pairs.
"""

import os
import time

import nbd

from harness.gateway import Gateway
from harness.moves import limit_checkpoints
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB
from harness.waiting import wait_until

STALLED_PAIR = "pair2" if IS_CONTROL else "pair0"


def run_case():
    with start_cluster(pair_count=3) as cluster:
        cluster.create_volume("imaging", "64M", f"{STALLED_PAIR}-a")
        cluster.create_volume("old", "1M", "pair1-a")
        with Gateway(cluster, ["imaging"]) as gateway:
            handle = gateway.connect("imaging")
            limit_checkpoints(cluster, STALLED_PAIR, "1")
            data = nbd.Buffer.from_bytearray(bytearray(os.urandom(MIB)))
            for index in range(32):
                handle.aio_pwrite(data, index * MIB)
            deadline = time.monotonic() + 10
            while time.monotonic() < deadline:
                handle.poll(200)
            # The journal's last bytes are paced, so wait until the pool itself takes no command.
            wait_until(
                lambda: cluster.run(
                    "volume",
                    "limit",
                    "imaging",
                    "--weight",
                    "100",
                    "--timeout",
                    "2s",
                    expected_status=None,
                ).returncode,
                "the journal is full",
                timeout=100,
                interval=0,
            )
            (pool,) = cluster.get_pools(f"{STALLED_PAIR}-a")
            print(
                f"{pool['name']}: {pool['state']}, journal {pool['journal_used_bytes']} of "
                f"{pool['journal_size_bytes']}"
            )
            failure_count = 0
            for command in (
                "volume create new --size 1M --controller pair1-a",
                "volume delete old",
            ):
                result = cluster.run(*command.split(), expected_status=None)
                print(f"{command}: status {result.returncode} {result.stderr.strip()}")
                failure_count += result.returncode != 0
            limit_checkpoints(cluster, STALLED_PAIR, "0")
        return failure_count > 0, f"{failure_count} of 2 changes in the healthy pair1 failed"


run_script(run_case)

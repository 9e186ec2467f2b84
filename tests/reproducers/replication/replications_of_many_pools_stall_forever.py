# Extended: it copies 2.3 GiB between 26 pools.
"""Replications from 24 pools into one pool stop for good at the limit of a host's connections.

Promises: REP2 (updates resume by themselves), B3 (40 pairs).
Trigger: 24 pools, which is three pairs of the documented size, start their first copies at the same
time. No fault is needed. With --control, the destination has connections.max_count_per_host = 1024.
Effect: most replications stay `interrupted` without a recovery point, although both clusters are
healthy and idle. The reason tells the operator to check the pool and the network.
Cause: each source pool opens up to 16 streams to the destination pool and never closes one
(src/copier/copy_channel.cc). All pools share the credential `remote.NAME`, which is limited to
256 connections like one host (src/frontend/native/connection_limiter.cc). A write that is queued
on a refused stream has no timeout (src/replication/remote_cluster.cc), and holds its update.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from harness.attachment import Attachment
from harness.cluster import STALL_TOLERANT_SETTINGS, Cluster, JsonObject
from harness.reproducer import IS_CONTROL, Verdict, make_cluster, run_script, start_with_sync
from harness.sites import connect_sites
from harness.units import MIB

POOL_COUNT = 24
VOLUME_MIB = 96
STALL_SECONDS = 45


def fill_volume(cluster: Cluster, name: str) -> None:
    with Attachment(cluster, name) as handle:
        for index in range(VOLUME_MIB):
            handle.pwrite(name.encode().ljust(64, b".") * (MIB // 64), index * MIB)


def list_unfinished_replications(source: Cluster) -> list[JsonObject]:
    replications = source.run_json("replication", "list")["replications"]
    return [entry for entry in replications if entry["recovery_point"] is None]


def run_case() -> Verdict:
    with make_cluster() as source, make_cluster() as destination:
        source.base_port, destination.base_port = 7000, 9000
        source.compression = None
        start_with_sync(source, "--pools-per-controller", POOL_COUNT // 2, "--timeout", "90s",
                        pool_size="256M", journal_size=f"{2 * POOL_COUNT}M",
                        settings=STALL_TOLERANT_SETTINGS)
        limit = {"connections.max_count_per_host": 1024} if IS_CONTROL else {}
        start_with_sync(destination, pool_size="8G", journal_size="32M",
                        settings={**STALL_TOLERANT_SETTINGS, **limit})
        connect_sites(source, "east", destination, "west")
        names = [f"volume{index}" for index in range(POOL_COUNT)]
        for name in names:
            source.run("volume", "create", name, "--size", f"{VOLUME_MIB}M")
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda name: fill_volume(source, name), names))
        with ThreadPoolExecutor(POOL_COUNT) as executor:
            list(executor.map(lambda name: source.run(
                "replication", "create", name, "--volume", name, "--to", "west", "--every", "2s",
                "--no-wait"), names))

        unfinished_count, progress_time = POOL_COUNT, time.monotonic()
        while unfinished := list_unfinished_replications(source):
            is_copying = all(entry["state"] != "interrupted" for entry in unfinished)
            if len(unfinished) < unfinished_count or is_copying:
                unfinished_count, progress_time = len(unfinished), time.monotonic()
            if time.monotonic() - progress_time > STALL_SECONDS:
                states = dict(collections.Counter(entry["state"] for entry in unfinished))
                print(unfinished[0])
                return True, (f"{len(unfinished)} of {POOL_COUNT} replications have no recovery "
                              f"point, and none has finished for {STALL_SECONDS} s: {states}")
            time.sleep(1)
        return False, f"all {POOL_COUNT} replications have a recovery point"


if __name__ == "__main__":
    run_script(run_case)

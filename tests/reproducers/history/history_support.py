"""Support for the scripts beside it: a local cluster in a private network namespace, and NBD load.
"""

import contextlib
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import nbd

from faults.isolated_pair import MACHINES, IsolatedPair
from faults.network import Network
from harness.cluster import PAIR_NODES, SHELVES, Cluster

BINARY = Path(os.environ.get("PAIRSTORE_BINARY", "build/pairstore")).resolve()
IS_CONTROL = "--control" in sys.argv
PAUSE_LIMIT_SECONDS = 15
KIB, MIB = 1 << 10, 1 << 20


def run_case(case):
    """Run case() in a new network namespace. It returns (is_broken, message)."""
    if not os.environ.get("IS_IN_NETWORK_NAMESPACE"):
        os.environ["IS_IN_NETWORK_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        is_broken, message = case()
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error!r}", flush=True)
        os._exit(2)
    print(message, flush=True)
    os._exit(int(is_broken))


@contextlib.contextmanager
def start_cluster(*arguments, settings=None, **sizes):
    with tempfile.TemporaryDirectory(prefix="pairstore-") as directory:
        with Cluster(Path(directory) / "cluster", binary=BINARY) as cluster:
            yield cluster.start(
                *arguments, settings={"journal.sync": "true", **(settings or {})}, **sizes
            )


@contextlib.contextmanager
def start_isolated_pair(*settings, mtu=1500, owner_pool_count=1):
    """One pair with the default settings, and each machine in its own network namespace."""
    with tempfile.TemporaryDirectory(prefix="pairstore-") as directory, contextlib.closing(
        Network(MACHINES)
    ) as network:
        network.set_mtu(mtu)
        (Path(directory) / "cluster").mkdir()
        pair = IsolatedPair(
            Cluster(Path(directory) / "cluster", binary=BINARY), network, list(settings)
        )
        with pair.cluster.config_path.open("a") as file:
            for index in range(1, owner_pool_count):
                file.write(
                    f'\n[[pairs.pools]]\nname = "pair0-a-pool{index}"\nhome_owner ='
                    ' "pair0-a"\ncapacity = "512M"'
                )
        try:
            pair.create_pools()
            pair.restore_redundancy()
            yield pair
        finally:
            pair.cluster.run_dev("kill", *PAIR_NODES, expected_status=None)


def throttle_shelves(cluster, rate, shelves=SHELVES):
    cluster.run_dev("throttle", *shelves, "--rate", rate)


def get_journal_fill(cluster, pool_index=0):
    pool = cluster.get_pools()[pool_index]
    return pool["journal_used_bytes"] / max(1, pool["journal_size_bytes"])


class Writer:
    """Random NBD writes.

    With rate, an open loop whose pauses count from each write's intended start.
    """

    def __init__(self, gateway, volume, write_size=4 * KIB, depth=1, rate=None):
        self.handle = gateway.connect(volume)
        self.write_size, self.depth, self.rate = write_size, depth, rate
        self.start_times, self.errors = {}, []
        self.longest_pause, self.write_count, self.is_stopping = 0.0, 0, False
        self.thread = threading.Thread(target=self._run_writes, daemon=True)
        self.thread.start()

    def get_longest_pause(self):
        """Includes the writes that are still unanswered."""
        return max(
            [
                self.longest_pause,
                *(time.monotonic() - start for start in list(self.start_times.values())),
            ]
        )

    def stop(self):
        self.is_stopping = True

    def _complete_write(self, index, error):
        self.longest_pause = max(self.longest_pause, time.monotonic() - self.start_times.pop(index))
        self.write_count += 1
        if error.value:
            self.errors.append(error.value)
        return 1

    def _run_writes(self):
        data = nbd.Buffer.from_bytearray(bytearray(os.urandom(self.write_size)))
        slot_count, start, index = self.handle.get_size() // self.write_size, time.monotonic(), 0
        with contextlib.suppress(nbd.Error):
            while not self.is_stopping or self.start_times:
                while not self.is_stopping and len(self.start_times) < self.depth:
                    intended = start + index / self.rate if self.rate else time.monotonic()
                    if intended > time.monotonic():
                        break
                    self.start_times[index] = intended
                    self.handle.aio_pwrite(
                        data,
                        random.randrange(slot_count) * self.write_size,
                        lambda error, index=index: self._complete_write(index, error),
                    )
                    index += 1
                self.handle.poll(2) if self.start_times else time.sleep(0.002)

# Known issue: shows in some runs.
"""iSCSI reads of 1 MiB starve the 4 MiB reads and writes of other hosts and volumes without a
bound.

Trigger, without any fault: 160 iSCSI hosts each have one read of 1 MiB in flight on their own
volume, and the shelves are the bottleneck. Here each shelf sends 30 MB/s. A database reads 8 KiB
every 100 ms, so the scheduler completes the large reads one by one.
Effect: each read of 1 MiB takes 2 to 3 s. A read or a write of 4 MiB of another host, on its own
volume, gets no reply until the other hosts stop.
Cause: BufferLease::grant_waiting_leases (src/frontend/buffer_lease.cc) skips a lease that does not
fit into the 120 MiB of transfer buffers, and grants the later, smaller ones. Each freed MiB is
therefore taken at once, and 4 MiB are never free together.
--control has 40 hosts keep the same 160 MiB in flight as reads of 4 MiB.
"""

import collections
import concurrent.futures
import os
import random
import subprocess
import threading
import time
import tomllib

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.iscsi_initiator import GOOD, create_iscsi_host, make_block_cdb
from harness.reproducer import (IS_CONTROL, PAUSE_LIMIT_SECONDS, SetupError, run_scenario,
                                start_manual_cluster)
from harness.units import MIB, SECTOR_SIZE

HOST_COUNT = 40 if IS_CONTROL else 160
NEIGHBOUR_READ_SIZE = 4 * MIB if IS_CONTROL else MIB
SHELF_BYTES_PER_SECOND = 30_000_000
LARGE_SIZE = 4 * MIB
WARM_UP_SECONDS = 6
LOAD_SECONDS = 35


def create_session(cluster, name, size_bytes):
    """Return a session with the owner, and the LUN of its volume, which has random data."""
    host = create_iscsi_host(cluster, name)
    cluster.create_volume(name, size_bytes)
    cluster.run("volume", "map", name, name)
    lun = host.find_lun(name)
    session = host.log_in(0)
    assert session.write(lun, 0, os.urandom(size_bytes)).status == GOOD
    return session, lun


def limit_shelves(cluster):
    """Limit what each shelf sends to the controllers of the first pool."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    shelves = tomllib.loads(cluster.config_path.read_text())["pairs"][0]["shelves"]
    for number, shelf in enumerate(shelves, 1):
        port = shelf["address"].rpartition(":")[2]
        commands += [
            f"class add dev lo parent 1: classid 1:{number} htb rate {SHELF_BYTES_PER_SECOND}bps "
            "burst 128k cburst 128k quantum 65536",
            f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff "
            f"flowid 1:{number}"]
    subprocess.run(["/usr/sbin/tc", "-batch", "-"],
                   input="\n".join(commands),
                   text=True,
                   check=True)


def run_case(stack, directory):
    cluster = stack.enter_context(start_manual_cluster(
        directory=directory, pool_size="512M", journal_size="64M",
        settings=STALL_TOLERANT_SETTINGS))
    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        neighbours = list(executor.map(
            lambda index: create_session(cluster, f"neighbour{index}", NEIGHBOUR_READ_SIZE),
            range(HOST_COUNT)))
    victims = {kind: create_session(cluster, kind, LARGE_SIZE)
               for kind in ("read", "write", "database")}
    cluster.wait_for_checkpoint()
    limit_shelves(cluster)
    is_stopping, latencies, failures = threading.Event(), collections.defaultdict(list), []

    def repeat_command(kind, session, lun, delay_seconds):
        size = {"neighbour": NEIGHBOUR_READ_SIZE, "database": 8192}.get(kind, LARGE_SIZE)
        cdb = make_block_cdb(0x8A if kind == "write" else 0x88, 0, size // SECTOR_SIZE)
        data = {"data": os.urandom(size)} if kind == "write" else {"read_size": size}
        time.sleep(delay_seconds)
        try:
            while not is_stopping.wait(0 if kind == "neighbour" else 0.1):
                start_time = time.monotonic()
                while (response := session.execute(lun, cdb, timeout=120, **data)).is_retryable():
                    time.sleep(0.01)
                assert response.status == GOOD, response
                latencies[kind].append(time.monotonic() - start_time)
        except Exception as error:
            failures.append(f"{kind}: {error!r}")

    calls = [("neighbour", session, lun, random.uniform(0, 2)) for session, lun in neighbours]
    calls += [(kind, session, lun, 0 if kind == "database" else WARM_UP_SECONDS)
              for kind, (session, lun) in victims.items()]
    threads = [threading.Thread(target=repeat_command, args=call, daemon=True) for call in calls]
    for thread in threads:
        thread.start()
    time.sleep(WARM_UP_SECONDS + LOAD_SECONDS)
    is_stopping.set()
    for thread in threads:
        thread.join()
    if failures:
        raise SetupError(f"{len(failures)} commands failed, the first with {failures[0]}")
    summary = "; ".join(
        f"{len(values)} {name}, the longest {max(values):.1f} s"
        for name, values in ((f"neighbours' reads of {NEIGHBOUR_READ_SIZE // MIB} MiB",
                              latencies["neighbour"]), ("reads of 4 MiB", latencies["read"]),
                             ("writes of 4 MiB", latencies["write"])))
    return max(latencies["read"] + latencies["write"]) > PAUSE_LIMIT_SECONDS, summary


if __name__ == "__main__":
    run_scenario(run_case)

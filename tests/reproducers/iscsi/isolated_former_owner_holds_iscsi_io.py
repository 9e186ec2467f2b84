"""A former owner that only its hosts can reach holds their I/O without a bound.

Promise: during a takeover, requests stall for at most 15 s or are refused as retryable.

Case: iscsi_address is on a network of its own, as docs/iscsi.md advises, and the owner's other
network interface fails: it reaches neither its partner nor the shelves. The partner takes over in
under 1 s. The former owner keeps its sessions open, answers pings and TEST UNIT READY, reports
itself as optimized, and answers no read, write or ABORT TASK. So the host has no reason to
leave the path, and does not retry the commands on the new owner.

By default the host is a scripted initiator, which leaves a path after a NOT READY status, the end
of the connection or 2 s without a ping reply. --linux boots a guest with open-iscsi, dm-multipath
and the settings of docs/iscsi.md instead, and takes about 4 minutes. --control also cuts the owner
off from the host.
"""

import concurrent.futures
import contextlib
import ctypes
import os
import re
import sys
import tempfile
import time
import traceback
from pathlib import Path

from faults.isolated_pair import HOST, MACHINES, OWNER, PARTNER, IsolatedPair
from harness.cluster import SHELVES, Cluster
from harness.guest import Guest
from harness.guest_packages import unpack_packages
from harness.iscsi_host import GUEST_PACKAGES, MULTIPATH_DIRECTORY, LinuxIscsiHost
from harness.iscsi_initiator import GOOD, TEST_UNIT_READY, create_iscsi_host, make_block_cdb
from harness.network import Network, Subnet
from harness.stock_host import TESTS_DIRECTORY
from harness.units import SECTOR_SIZE
from harness.waiting import wait_until

MAX_PAUSE_SECONDS = 15
OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 40))


def isolate_owner(pair, is_control):
    pair.network.partition([OWNER], [PARTNER, *SHELVES, *([HOST] if is_control else [])])
    pair.network.partition([OWNER], [PARTNER], Subnet.LINK)


def measure_scripted_pause(pair, is_control):
    namespace_file = os.open(f"/proc/{pair.network.machines[HOST].pid}/ns/net", os.O_RDONLY)
    assert ctypes.CDLL(None).setns(namespace_file, 0) == 0
    cluster = Cluster(pair.cluster.directory)
    cluster.create_volume("data")
    host = create_iscsi_host(cluster, "db1")
    cluster.run("volume", "map", "data", "db1")
    lun = host.find_lun("data")
    first_path, second_path = host.log_in(0), host.log_in(1)
    data = b"d" * SECTOR_SIZE
    assert first_path.write(lun, 0, data).status == GOOD
    time.sleep(1)
    isolate_owner(pair, is_control)
    start_time = time.monotonic()
    write = first_path.submit(lun, make_block_cdb(0x8A, 0, 1), data)
    wait_until(
        lambda: second_path.execute(lun, TEST_UNIT_READY).status == GOOD,
        "the partner serves the pool",
    )
    print(f"the partner serves after {time.monotonic() - start_time:.1f} s")
    while not write.done() and time.monotonic() - start_time < OBSERVATION_SECONDS:
        with contextlib.suppress(concurrent.futures.TimeoutError, ConnectionError):
            first_path.submit_ping().result(2)
            time.sleep(1)
            continue
        first_path.close()
    if write.done():
        assert second_path.write(lun, 0, data).status == GOOD
        return time.monotonic() - start_time
    report = first_path.execute(lun, bytes.fromhex("a30a00000000000001000000"), read_size=256)
    print(
        "the write has no status; the former owner answers pings, TEST UNIT READY with "
        f"{first_path.execute(lun, TEST_UNIT_READY)}, and reports access state {report.data[4]} "
        "(0 is optimized)"
    )
    return time.monotonic() - start_time


def measure_linux_pause(pair, is_control):
    package_directory = unpack_packages("iscsi", GUEST_PACKAGES)
    with Guest(
        pair.cluster.directory / "guest",
        pair.network.machines[HOST].command_prefix,
        shared_directories=[TESTS_DIRECTORY, package_directory, MULTIPATH_DIRECTORY],
    ) as guest:
        host = LinuxIscsiHost(pair.cluster, guest, package_directory)
        host.create_volume("data")
        host.log_in("data")
        host.start_load(host.wait_for_device("data"))
        isolate_owner(pair, is_control)
        pair.wait_for_owner(PARTNER)
        pause_seconds = host.verify_load()
        print("\n".join(guest.read_console().splitlines()[-25:]))
        return pause_seconds


def run_case(directory, is_control):
    with (
        contextlib.closing(Network(MACHINES)) as network,
        Cluster(directory) as cluster,
    ):
        pair = IsolatedPair(cluster, network, ["giveback.automatic = false"])
        cluster.config_path.write_text(
            re.sub(
                r'link_address = "198\.51\.100\.(\d)',
                r'iscsi_address = "192.0.2.\1:3260"\n\g<0>',
                cluster.config_path.read_text(),
            )
        )
        pair.create_pools()
        pair.return_pools_home()
        measure_pause = measure_linux_pause if "--linux" in sys.argv else measure_scripted_pause
        pause_seconds = measure_pause(pair, is_control)
    is_bug = pause_seconds > MAX_PAUSE_SECONDS
    print(f"{'BUG' if is_bug else 'OK'}: a write stalled for {pause_seconds:.1f} s")
    return int(is_bug)


def main():
    try:
        with tempfile.TemporaryDirectory() as name:
            return run_case(Path(name), "--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {str(error)[:200]!r}")
        return 2


if __name__ == "__main__":
    sys.exit(main())

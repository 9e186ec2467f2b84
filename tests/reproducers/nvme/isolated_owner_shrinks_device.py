# Extended: it times an emulated guest for minutes.
"""An isolated former owner reports an old size, and Linux shrinks the device.

The owner loses its cluster network (shelves and pair link), while its separate NVMe/TCP network
works. After the takeover, the operator grows the volume, and the host sees the new size. At its
next reconnect to the former owner, Identify Namespace succeeds there with the old size.

The host is Linux 6.1 under QEMU with `pairstore connect`. Expected: the device keeps its new size.
With --control the owner's NVMe/TCP network fails too.
"""

import contextlib
import time
from pathlib import Path

from faults.isolated_pair import MACHINES, OWNER, PARTNER
from faults.portal_host import start_portal_host
from faults.portal_pair import start_portal_pair
from harness.cluster import Cluster
from harness.guest_downloads import download_guest_files
from harness.guest_kernel import LINUX_6_1
from harness.guest_pauses import start_write_loop
from harness.network import Subnet
from harness.reproducer import IS_CONTROL, Verdict, run_scenario

NEW_SECTOR_COUNT = (128 << 20) // 512
SHRINK_MESSAGE = f"capacity change from {NEW_SECTOR_COUNT} to {NEW_SECTOR_COUNT // 2}"
OBSERVATION_SECONDS = 50


def run(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    with (
        start_portal_pair(Cluster(directory)) as pair,
        start_portal_host(pair, directory / "guest", LINUX_6_1) as host,
    ):
        guest = host.guest
        host.register("--allow-nqn-alone")
        host.create_volume("data", size="64M")
        host.start_connect_service()
        device = host.wait_for_device("data")
        start_write_loop(guest, device)

        def read_sector_count() -> int:
            return int(guest.run(f"cat /sys/block/{Path(device).name}/size"))

        if IS_CONTROL:
            pair.network.machines[OWNER].configure("link set eth0 down")
        for subnet in Subnet:  # The portals have a third subnet.
            pair.network.partition([OWNER], [name for name in MACHINES if name != OWNER], subnet)
        pair.wait_for_owner(PARTNER)
        pair.cluster.run("volume", "resize", "data", "--size", "128M")
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while SHRINK_MESSAGE not in guest.run("dmesg"):
            if time.monotonic() > deadline:
                assert read_sector_count() == NEW_SECTOR_COUNT, "the host has not seen the new size"
                return False, f"the device has kept its {NEW_SECTOR_COUNT} sectors"
            time.sleep(0.5)
        print(guest.run("dmesg | grep -E 'capacity|timeout|reconnected'"), end="")
        error = guest.run(f"dd if=/dev/zero of={device} bs=1M seek=100 count=1 oflag=direct", None)
        return (
            True,
            (
                f"the device shrank from {NEW_SECTOR_COUNT} to {read_sector_count()} "
                f"sectors; a write at 100 MiB: {error.splitlines()[0]}"
            ),
        )


download_guest_files()
run_scenario(run)

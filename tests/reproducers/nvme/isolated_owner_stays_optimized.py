# Extended: it times an emulated guest for minutes.
"""An isolated former owner stays optimized, and stalls Linux for 30 s.

The owner loses its cluster network (shelves and pair link), while its separate NVMe/TCP network
works. The partner takes the pool within a second. The former owner keeps answering Keep Alive
commands, accepts new associations and reports them as optimized, but completes no I/O.

The host is Linux 6.1 under QEMU with `pairstore connect`. Expected: no write waits over 15 s. With
--control the owner's NVMe/TCP network fails too. With --without-service the host has only the
paths, without the running service.
"""

import contextlib
import sys
import time
from pathlib import Path

from faults.isolated_pair import MACHINES, OWNER, PARTNER
from faults.portal_host import start_portal_host
from faults.portal_pair import start_portal_pair
from harness.cluster import Cluster
from harness.guest_downloads import download_guest_files
from harness.guest_kernel import LINUX_6_1, LINUX_6_12
from harness.network import Subnet
from harness.reproducer import IS_CONTROL, Verdict, run_scenario

MAX_PAUSE_SECONDS = 15
OBSERVATION_SECONDS = 70
KERNEL = LINUX_6_12 if "--linux-6.12" in sys.argv else LINUX_6_1
# Prints the guest's uptime after each write.
WRITE_LOOP = """while dd if=/dev/zero of={device} bs=4k count=1 oflag=direct 2>/dev/null; do
                  cut -d ' ' -f 1 /proc/uptime; sleep 0.1
                done >/run/times &"""


def run(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    with (
        start_portal_pair(Cluster(directory)) as pair,
        start_portal_host(pair, directory / "guest", KERNEL) as host,
    ):
        guest = host.guest
        host.register("--allow-nqn-alone")
        host.create_volume("data")
        if "--without-service" in sys.argv:
            host.run_connect("--once")
        else:
            host.start_connect_service()
        guest.run(WRITE_LOOP.format(device=host.wait_for_device("data")))
        time.sleep(2)

        if IS_CONTROL:
            pair.network.machines[OWNER].configure("link set eth0 down")
        for subnet in Subnet:  # The portals have a third subnet.
            pair.network.partition([OWNER], [name for name in MACHINES if name != OWNER], subnet)
        pair.wait_for_owner(PARTNER)
        time.sleep(OBSERVATION_SECONDS)

        print(guest.run("dmesg | grep -E 'timeout|recovery|reconnected' | head -n 20"), end="")
        states = guest.run("cat /sys/block/nvme*c*n*/ana_state").split()
        times = [
            float(word)
            for word in guest.run("cat /run/times; cut -d ' ' -f 1 /proc/uptime").split()
        ]
        pauses = [round(end - start, 1) for start, end in zip(times, times[1:])]
        long_pauses = [pause for pause in pauses if pause > MAX_PAUSE_SECONDS]
        return (
            bool(long_pauses),
            (
                f"in {OBSERVATION_SECONDS} s after the takeover the longest pause was"
                f" {max(pauses)} s, the pauses over {MAX_PAUSE_SECONDS} s were {long_pauses}, and"
                f" the paths are {states}"
            ),
        )


download_guest_files()
run_scenario(run)

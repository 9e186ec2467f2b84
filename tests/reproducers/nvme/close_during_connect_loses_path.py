# Extended: it times an emulated guest for minutes.
"""Closing a connecting association costs Linux that path for minutes.

The owner is cut off briefly, so its partner takes the pool and the host reconnects. The former
owner learns of the takeover while that association is still being set up, and closes it without
answering the pending command. Linux ignores a closed socket while it connects, and waits for its
command timeout. Once the pair is in sync again and `takeover_possible`, the new owner crashes.

The host is Linux 6.12 under QEMU with 8 CPUs and `pairstore connect`. Expected: no write waits over
15 s. With --control the network heals just after the reconnect has completed.
"""

import contextlib
import time
from pathlib import Path

from faults.isolated_pair import HOST, MACHINES, OWNER, PARTNER
from faults.portal_host import PortalHost
from faults.portal_pair import NVME_PORT, start_portal_pair
from harness.cluster import BUILD_DIRECTORY, Cluster
from harness.guest import Guest
from harness.guest_downloads import download_guest_files
from harness.guest_kernel import LINUX_6_12
from harness.guest_pauses import measure_longest_pause, start_write_loop
from harness.network import Subnet
from harness.reproducer import IS_CONTROL, Verdict, run_scenario
from harness.waiting import wait_until

MAX_PAUSE_SECONDS = 15
ROUND_COUNT = 2 if IS_CONTROL else 6


def list_peers(process_id: int) -> set[str]:
    """Return the peers of the established NVMe/TCP connections in the process's namespace."""
    rows = [line.split() for line in Path(f"/proc/{process_id}/net/tcp").read_text().splitlines()]
    return {row[2] for row in rows if row[1].endswith(f":{NVME_PORT:04X}") and row[3] == "01"}


def run(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    with (
        start_portal_pair(Cluster(directory)) as pair,
        Guest(
            directory / "guest",
            pair.network.machines[HOST].command_prefix,
            LINUX_6_12,
            [BUILD_DIRECTORY],
            ["-smp", "8"],
        ) as guest,
    ):
        host = PortalHost(pair.cluster, guest)
        host.register()
        host.create_volume("data")
        host.start_connect_service()
        start_write_loop(guest, host.wait_for_device("data"))
        time.sleep(1)

        process_id = pair.network.machines[OWNER].pid
        for round_index in range(ROUND_COUNT):
            if round_index > 0:
                pair.cluster.run("giveback", OWNER)
                time.sleep(1.5)
            former_peers = list_peers(process_id)
            for subnet in Subnet:  # The portals have a third subnet.
                pair.network.partition([OWNER], list(set(MACHINES) - {OWNER}), subnet)
            wait_until(
                lambda: list_peers(process_id) - former_peers, "the host reconnects", interval=0.002
            )
            time.sleep(3 if IS_CONTROL else 0.1)
            pair.network.heal()
            pair.cluster.wait_for_pools(
                current_owner=PARTNER, mirror_state="in_sync", takeover_possible=True
            )
            time.sleep(6)
            states = guest.run("cat /sys/class/nvme/*/state").split()
            print(f"round {round_index + 1}: 6 s after in_sync, the paths are {states}")
            if "connecting" in states:
                break

        pair.kill_nodes(PARTNER)
        pair.wait_for_owner(OWNER)
        pause = measure_longest_pause(guest, timeout_seconds=25)
        print(guest.run("dmesg | grep -E 'timeout|recovery|reconnected' | tail"), end="")
        return pause > MAX_PAUSE_SECONDS, f"the longest pause was at least {pause:.1f} s"


download_guest_files()
run_scenario(run)

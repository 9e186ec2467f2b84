# Extended: it times an emulated guest for minutes.
"""`rolling-restart` hands the pool to a path that is still connecting.

A path counts as live from its first I/O queue on, so the giveback starts while Linux still
authenticates the other queues. The association then needs an answer to an ANA event, which Linux
enables only after the last queue. The target closes it after 1 s, and Linux waits for the timeout
of its pending command. There is no fault in this case.

The host is Linux 6.12 under QEMU with 8 CPUs and `nvme connect-all --dhchap-secret`, or with 24
CPUs and `pairstore connect` if --service is given. Expected: no write waits over 15 s. With
--control each controller is restarted by hand, and the giveback waits for Linux's state "live".
"""

import contextlib
import sys
import time
from pathlib import Path

from faults.isolated_pair import HOST, OTHER_HOST
from faults.portal_host import PortalHost
from faults.portal_pair import start_portal_pair
from harness.cluster import BUILD_DIRECTORY, CONTROLLERS, Cluster
from harness.gateway import Gateway
from harness.guest import Guest
from harness.guest_downloads import download_guest_files
from harness.guest_kernel import LINUX_6_12
from harness.guest_pauses import measure_longest_pause, start_write_loop
from harness.reproducer import IS_CONTROL, Verdict, run_scenario
from harness.waiting import wait_until

MAX_PAUSE_SECONDS = 15
STATE_COMMAND = "cat /sys/class/nvme/*/state"
HAS_SERVICE = "--service" in sys.argv
# With mutual authentication, the remaining queues must take over 1 s.
CPU_COUNT = 24 if HAS_SERVICE else 8


def run(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    with contextlib.ExitStack() as stack:
        pair = stack.enter_context(start_portal_pair(Cluster(directory)))
        guest = stack.enter_context(
            Guest(
                directory / "guest",
                pair.network.machines[HOST].command_prefix,
                LINUX_6_12,
                [BUILD_DIRECTORY],
                ["-smp", str(CPU_COUNT)],
            )
        )
        host = PortalHost(pair.cluster, guest)
        secret, _ = host.register()
        host.create_volume("data")
        # A second host. Without one, the pool returns to the partner after 15.0 s.
        pair.cluster.create_volume("other")
        stack.enter_context(Gateway(pair.get_view(OTHER_HOST), ["other"]))
        if HAS_SERVICE:
            host.start_connect_service()
        else:
            host.connect_all(
                f"--dhchap-secret {secret} --keep-alive-tmo=5 --reconnect-delay=1 "
                "--ctrl-loss-tmo=-1"
            )
        start_write_loop(guest, host.wait_for_device("data"))
        time.sleep(1)

        if IS_CONTROL:
            for controller in CONTROLLERS:
                pair.cluster.run("takeover", controller)
                pair.kill_nodes(controller)
                pair.start_nodes(controller)
                time.sleep(1)
                wait_until(
                    lambda: set(guest.run(STATE_COMMAND).split()) == {"live"},
                    "all paths are live",
                    interval=0.3,
                )
                pair.cluster.run("giveback", controller)
        else:
            result = pair.cluster.run("rolling-restart", expected_status=None)
            print(f"{result.stdout}{result.stderr}rolling-restart exited with {result.returncode}")

        pause = measure_longest_pause(guest, timeout_seconds=70)
        for name in CONTROLLERS:
            for line in pair.cluster.read_logs()[name].splitlines():
                if "closed the association" in line or "reaches" in line:
                    print(line)
        print(guest.run(f"dmesg | grep -E 'nvme.*(timeout|reconnected)' | tail; {STATE_COMMAND}"))
        return pause > MAX_PAUSE_SECONDS, f"the longest pause was {pause:.1f} s"


download_guest_files()
run_scenario(run)

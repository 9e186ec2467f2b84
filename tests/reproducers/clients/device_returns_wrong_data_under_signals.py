"""A read of `attach --device` returns the latest acknowledged write, on Linux 6.12 too.

There is no fault. In a guest with Debian's Linux 6.12, twelve processes write and verify their own
ranges of /dev/nbd0 with O_DIRECT. Each has an interval timer with an empty SA_RESTART handler, as
databases and language runtimes do. Each round starts with a newly loaded driver.
Two of three rounds then select mq-deadline, as udev may, and one of those restarts the gateway.
--no-scheduler keeps the timers, and sets queue/scheduler to `none`.
--control leaves the timers out.
"""

import sys
import time

from databases.guest_host import GuestProcess, make_attach_command, start_guest
from harness.guest_downloads import download_guest_files
from harness.guest_kernel import LINUX_6_12
from harness.hosts import register_host
from harness.reproducer import enter_cluster, run_scenario
from harness.signal_load import build_verifier, list_driver_failures, run_verifiers

TIMEOUT_SECONDS = 90


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    command = make_attach_command(
        register_host(cluster, "db1", "records"), "records --device /dev/nbd0"
    )
    program = build_verifier(cluster.directory)
    guest = stack.enter_context(start_guest(cluster, directory / "guest", LINUX_6_12))
    deadline = time.monotonic() + TIMEOUT_SECONDS
    round_count = 0
    failures = []
    while not failures and time.monotonic() < deadline:
        round_count += 1
        guest.run("modprobe nbd nbds_max=1")
        gateway = GuestProcess(guest, "gateway", command)
        gateway.wait_for_output("serving records on /dev/nbd0")
        if round_count % 3 != 0:
            guest.run("echo mq-deadline >/sys/block/nbd0/queue/scheduler")
        if round_count % 3 == 2:
            gateway.send_signal("KILL")
            gateway.wait_for_exit(137)
            gateway = GuestProcess(guest, "gateway", command)
            gateway.wait_for_output("which was still attached")
        if "--no-scheduler" in sys.argv:
            guest.run("echo none >/sys/block/nbd0/queue/scheduler")
        failures = run_verifiers(guest, program)
        gateway.send_signal("TERM")
        gateway.wait_for_exit()
        guest.run("until rmmod nbd; do sleep 0.2; done")
    failures += list_driver_failures(guest)
    return (
        bool(failures),
        f"round {round_count}: {failures or 'every read returned the latest write'}",
    )


download_guest_files()
run_scenario(run_case)

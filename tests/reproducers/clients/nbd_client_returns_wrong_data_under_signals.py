# Extended: it boots a guest and runs several rounds.
"""A read of a device that nbd-client has connected returns the latest acknowledged write.

There is no fault. A guest has Debian's Linux 6.12, udev and the package's rules. Twelve processes
with interval timers write and verify their own ranges of /dev/nbd0. With an I/O scheduler, which is
the kernel's default, a signal makes the driver complete the wrong request.
--no-rules leaves the package's udev rules out.
--control leaves the timers out.
"""

import shutil
import sys

from databases.guest_host import GuestProcess, make_attach_command
from harness.cluster import REPOSITORY_ROOT
from harness.guest import Guest
from harness.guest_downloads import download_guest_files
from harness.guest_kernel import LINUX_6_12
from harness.guest_packages import unpack_packages
from harness.hosts import register_host
from harness.iscsi_host import GUEST_PACKAGES
from harness.reproducer import enter_cluster, run_scenario
from harness.signal_load import build_verifier, list_driver_failures, run_verifiers

ROUND_COUNT = 5


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    host = register_host(cluster, "db1", cluster.create_volume("records"))
    command = make_attach_command(host, "records --socket /run/nbd.sock")
    program = build_verifier(cluster.directory)
    rules = shutil.copy(REPOSITORY_ROOT / "packaging" / "99-pairstore-nbd.rules", cluster.directory)
    guest = stack.enter_context(
        Guest(directory / "guest", cluster.command_prefix, LINUX_6_12,
              [cluster.binary.parent, cluster.directory, PACKAGE_DIRECTORY]))
    guest.run(f"""modprobe overlay
        mount -t overlay -o lowerdir={PACKAGE_DIRECTORY}/usr:/usr overlay /usr
        mkdir -p /etc/udev/rules.d
        {":" if "--no-rules" in sys.argv else "cp"} {rules} /etc/udev/rules.d
        /lib/systemd/systemd-udevd --daemon --resolve-names=never""")
    GuestProcess(guest, "gateway", command).wait_for_output("serving")
    for round_index in range(ROUND_COUNT):
        scheduler = guest.run("""modprobe nbd nbds_max=1; udevadm settle
            nbd-client -unix /run/nbd.sock /dev/nbd0 -name records >/dev/null 2>&1
            udevadm settle; cat /sys/block/nbd0/queue/scheduler""").strip()
        if failures := run_verifiers(guest, program) + list_driver_failures(guest):
            return True, f"round {round_index + 1} with {scheduler}: {failures}"
        guest.run("nbd-client -d /dev/nbd0; until rmmod nbd; do sleep 0.2; done")
    return "[none]" not in scheduler, f"every read returned the latest write with {scheduler}"


download_guest_files()
PACKAGE_DIRECTORY = unpack_packages("iscsi", GUEST_PACKAGES)
run_scenario(run_case)

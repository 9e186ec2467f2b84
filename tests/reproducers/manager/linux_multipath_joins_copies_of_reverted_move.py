# Extended: it times an emulated guest for minutes.
"""Linux's multipath device continues on the old data of a reverted move.

Promise: after an accepted data loss, iSCSI hosts get errors until `volume map` is repeated. Hosts
never get the copy that `move cancel --accept-data-loss` gave up.

Case: a Linux guest with the files of packaging/multipath/ uses a volume in the destination of a
`committed` move, and another volume in the source. The destination stops, and the operator runs
`move cancel --accept-data-loss`. The source's LUN joins the existing multipath device, whose reads
succeed with the old data. When the destination returns, the device has active paths to both copies.

--control   The operator waits for the destination instead of cancelling the move.
"""

import contextlib
import re
import subprocess
import tempfile
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.gateway import Gateway
from harness.guest import Guest
from harness.guest_downloads import download_guest_files
from harness.guest_kernel import LINUX_6_1
from harness.guest_packages import unpack_packages
from harness.iscsi_host import GUEST_PACKAGES, MULTIPATH_DIRECTORY, LinuxIscsiHost
from harness.journal_loss import stop_controllers
from harness.moves import limit_checkpoints, start_move_and_wait_for_commit
from harness.reproducer import IS_CONTROL, run_script
from harness.stock_host import HOST_NAME, TARGET_ADDRESS
from harness.units import MIB

# These download their files at the first run, so they precede the network namespace.
PACKAGE_DIRECTORY = unpack_packages("iscsi", GUEST_PACKAGES)
download_guest_files()


@contextlib.contextmanager
def start_host():
    subprocess.run(["ip", "address", "add", f"{TARGET_ADDRESS}/32", "dev", "lo"], check=True)
    with (
        tempfile.TemporaryDirectory(prefix="pairstore-") as name,
        Cluster(Path(name) / "cluster") as cluster,
        Guest(Path(name), (), LINUX_6_1, [PACKAGE_DIRECTORY, MULTIPATH_DIRECTORY]) as guest,
    ):
        cluster.start(
            "--pairs",
            2,
            pool_size="256M",
            journal_size="16M",
            settings={"journal.sync": "true", "giveback.automatic": "false"},
        ).stop()
        cluster.config_path.write_text(
            re.sub(
                r'(iscsi_address = ")127.0.0.1',
                rf"\g<1>{TARGET_ADDRESS}",
                cluster.config_path.read_text(),
            )
        )
        cluster.run_dev("up")
        for controller in ("pair0-a", "pair0-b", "pair1-a", "pair1-b"):
            cluster.run("giveback", controller)
        yield LinuxIscsiHost(cluster, guest, PACKAGE_DIRECTORY)


def write_byte(guest, device, value):
    return guest.run(
        f"""head -c 512 /dev/zero | tr '\\0' {value} >/run/sector
                         timeout 20 dd if=/run/sector of={device} oflag=direct status=none""",
        None,
    )


def read_bytes(guest, device, count):
    """Return the first byte of the device once for each of count direct reads."""
    return guest.run(
        f"""for index in $(seq {count}); do
        timeout 20 dd if={device} count=1 iflag=direct status=none 2>/dev/null | head -c 1
        done""",
        None,
    )


def run_case():
    with start_host() as host:
        cluster, guest = host.cluster, host.guest
        host.create_volume("other")
        cluster.create_volume("data", "1M")
        with Gateway(cluster, ["data"]) as gateway:
            gateway.connect("data").pwrite(b"o" * MIB, 0)
        cluster.run("volume", "map", "data", HOST_NAME)
        start_move_and_wait_for_commit(cluster, slow_pair="pair1")
        host.log_in("other")
        host.log_in("data")
        device = host.wait_for_device("data")
        write_byte(guest, device, "n")
        assert read_bytes(guest, device, 1) == "n"

        stop_controllers(cluster, "pair1")
        reverted_bytes = ""
        if not IS_CONTROL:
            cluster.run("move", "cancel", "data", "--accept-data-loss",
                        "--destination-stopped", "--timeout", "2s")
            reverted_bytes = read_bytes(guest, device, 1)
            print(f"after the cancellation, the device returns {reverted_bytes!r}")
            cluster.run("volume", "map", "data", HOST_NAME)
            write_byte(guest, device, "s")
        limit_checkpoints(cluster, "pair1", "0")
        cluster.run_dev("start", "pair1-a", "pair1-b")
        cluster.wait_for_pools(state="online")
        time.sleep(15)
        print(guest.run(f"multipath -ll $(basename {device})", None))
        later_bytes = read_bytes(guest, device, 20)
        expected = "n" if IS_CONTROL else "s"
        return (
            reverted_bytes == "o" or bool(later_bytes.replace(expected, "")),
            (
                f"the device returned {reverted_bytes!r} after the acknowledged 'n', and "
                f"{later_bytes!r} after the destination's return, instead of only {expected!r}"
            ),
        )


run_script(run_case)

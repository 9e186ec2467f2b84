# Extended: it times an emulated guest for minutes.
"""A resize during a takeover, and a change to a read-write mapping, do not appear on Linux.

Promise: with the files of packaging/multipath/, mappings and resizes appear by themselves.

Case, by default: pair0-a crashes, the volume is resized, and pair0-a restarts. The host's session
recovers without a CAPACITY DATA HAS CHANGED attention, so that path keeps the old size, and
'multipathd resize map' cannot grow the device. --control resizes after the session has recovered.

Case with --remap, without any fault: 'volume map' replaces a read-only mapping with a read-write
one. 90-pairstore.rules ignores the MODE PARAMETERS CHANGED attention, so every write still fails.
--control maps the volume read-write from the start.
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

from harness.cluster import Cluster
from harness.iscsi_host import start_iscsi_host
from harness.stock_host import HOST_NAME

SETTLING_SECONDS = 10
NEW_SIZE = 128 << 20


def check_resize(host, is_control):
    cluster, guest = host.cluster, host.guest
    host.create_volume("data")
    host.log_in("data")
    device = host.wait_for_device("data")
    cluster.run_dev("kill", "pair0-a")
    cluster.wait_for_pools(state="online", current_owner="pair0-b")
    if not is_control:
        cluster.run("volume", "resize", "data", "--size", NEW_SIZE)
    host.wait_for_device("data", "faulty ready")
    cluster.run_dev("start", "pair0-a")
    host.wait_for_device("data")
    if is_control:
        cluster.run("volume", "resize", "data", "--size", NEW_SIZE)
    time.sleep(SETTLING_SECONDS)
    guest.run(f"multipathd resize map $(basename {device})", None)
    sizes = [int(size) for size in guest.run(f"blockdev --getsize64 {device} /dev/sd?").split()]
    return (
        sizes != 3 * [NEW_SIZE],
        f"the device and its paths have {sizes} bytes; expected {NEW_SIZE}",
    )


def check_remap(host, is_control):
    host.cluster.create_volume("data")
    host.cluster.run("volume", "map", "data", HOST_NAME, *([] if is_control else ["--read-only"]))
    host.log_in("data")
    device = host.wait_for_device("data")
    host.cluster.run("volume", "map", "data", HOST_NAME)
    time.sleep(SETTLING_SECONDS)
    output = host.guest.run(f"dd if=/dev/zero of={device} count=8 oflag=direct status=none", None)
    return bool(output), f"a write to the read-write mapping: {output.strip() or 'success'}"


def main():
    check_case = check_remap if "--remap" in sys.argv else check_resize
    try:
        with (
            tempfile.TemporaryDirectory() as name,
            start_iscsi_host(Cluster(Path(name) / "cluster"), Path(name)) as host,
        ):
            is_bug, summary = check_case(host, "--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {str(error)[:200]!r}")
        return 2
    print(f"{'BUG' if is_bug else 'OK'}: {summary}")
    return int(is_bug)


if __name__ == "__main__":
    sys.exit(main())

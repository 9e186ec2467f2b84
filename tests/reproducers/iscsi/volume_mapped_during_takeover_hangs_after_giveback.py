# Extended: it times an emulated guest for minutes.
"""A volume that is mapped while one controller is down hangs after the giveback.

Promise: with the files of packaging/multipath/, mappings appear by themselves, no planned operation
takes a host's last path, and a giveback stalls requests for at most 15 s.

Case: a Linux guest (open-iscsi, dm-multipath, the shipped files) is logged in to both controllers.
pair0-a crashes. A second volume is mapped, and the host starts to write it. pair0-a restarts, the
host's session recovers, and the automatic giveback moves the pool home. open-iscsi does not scan a
recovered session, and the target reports no LUN change on it, so the host never gets a path to
the second volume on pair0-a.

--control maps the second volume before the crash. --linux-6.12 selects the other kernel.
It takes about 3 minutes, because it boots a guest without KVM and the giveback waits for 60 s.
"""

import os
import sys
import tempfile
import time
import traceback
from pathlib import Path

from harness.cluster import Cluster
from harness.guest_kernel import LINUX_6_1, LINUX_6_12
from harness.iscsi_host import start_iscsi_host

MAX_PAUSE_SECONDS = 15
OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 40))
SETTINGS = {"giveback.automatic": True, "giveback.stable_period": "1s", "journal.sync": True}


def start_writer(guest, name, device):
    # The device stays open, because udev probes it after each close, which saturates the guest.
    guest.run(
        f""": >/run/{name}.writes
        while :; do
          dd if=/dev/urandom bs=4k count=1 oflag=direct status=none >&3 &&
            echo ok || echo error
          sleep 0.2
        done 3>{device} >>/run/{name}.writes 2>/dev/null &"""
    )


def count_writes(guest, name):
    return guest.run(f"cat /run/{name}.writes").split().count("ok")


def run_case(directory, is_control):
    kernel = LINUX_6_12 if "--linux-6.12" in sys.argv else LINUX_6_1
    with start_iscsi_host(
        Cluster(directory / "cluster"), directory, kernel, SETTINGS
    ) as host:
        cluster, guest = host.cluster, host.guest
        host.create_volume("first")
        host.log_in("first")
        start_writer(guest, "first", host.wait_for_device("first"))
        if is_control:
            host.create_volume("second")
            host.wait_for_device("second")
        cluster.run_dev("kill", "pair0-a")
        cluster.wait_for_pools(state="online", current_owner="pair0-b")
        if not is_control:
            host.create_volume("second")
        start_writer(
            guest,
            "second",
            host.wait_for_device("second", "faulty ready" if is_control else "ready"),
        )
        cluster.run_dev("start", "pair0-a")
        restart_time = time.monotonic()
        host.wait_for_device("first")
        cluster.wait_for_pools("pair0-a", timeout=150, current_owner="pair0-a", state="online")
        print(
            f"automatic giveback {time.monotonic() - restart_time:.0f} s after the restart; "
            f"writes to second so far: {count_writes(guest, 'second')}"
        )
        time.sleep(1)
        start_time = time.monotonic()
        former_counts = {name: count_writes(guest, name) for name in ("first", "second")}
        pauses = {}
        while len(pauses) < 2 and time.monotonic() - start_time < OBSERVATION_SECONDS:
            for name, former_count in former_counts.items():
                if name not in pauses and count_writes(guest, name) > former_count + 1:
                    pauses[name] = time.monotonic() - start_time
            time.sleep(0.5)
        print(cluster.run("host", "paths").stdout)
        print(guest.run("multipathd show paths format '%d %i %w %T %t'", None))
        if pauses.get("second", OBSERVATION_SECONDS) <= MAX_PAUSE_SECONDS:
            print(f"OK: writes to second resumed {pauses['second']:.1f} s after the giveback")
            return 0
        print(
            f"BUG: no write to second completed in {OBSERVATION_SECONDS} s after the giveback; "
            f"its paths are {host.list_path_states('second')}; first resumed after "
            f"{pauses.get('first', float('inf')):.1f} s"
        )
        return 1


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

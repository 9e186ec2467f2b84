"""`takeover --accept-data-loss` brings a pool back, also with a full journal.

journal.sync is off. The data disks accept no writes, so the journal fills. Both controllers
reboot without a shutdown, with all journal pages on disk, and the operator runs the command that
`status` names. That happens up to three times. Then the disks recover.

Expected: the pool is online after each command. With the bug, each controller that takes the pool
aborts, also after the disks have recovered, and takes the pair's other pool with it.
--control leaves the journal nearly empty.
"""

import signal
import time

from harness.deployed_pair import CONTROLLERS, WATCHDOGS, Pair, attach_volume, renew_boot_id
from harness.network import Subnet
from harness.reproducer import IS_CONTROL, SetupError, run_script
from harness.waiting import poll_until

# Their deletions use up the part of the journal that is reserved for deletions.
SCRATCH_VOLUMES = [f"scratch{index}" for index in range(20)]


def fill_journal(pair, handle):
    """With a stale mirror, each request takes 4 KiB of the journal."""
    pair.network.partition(["a"], ["b"], Subnet.LINK)
    for index in range(10 if IS_CONTROL else 1000):
        cookie = handle.aio_trim(4096, index * 4096)
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline and not handle.aio_command_completed(cookie):
            handle.poll(100)
        if time.monotonic() >= deadline:
            break
    for name in SCRATCH_VOLUMES:
        if pair.run_command("volume", "delete", name, "--timeout", "3s", check=False).returncode:
            break
    pair.network.heal()


def list_aborted_controllers(pair):
    return [name for name in CONTROLLERS if pair.processes[name].poll() == -signal.SIGABRT]


def reboot_controllers(pair):
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for name in (*WATCHDOGS, *CONTROLLERS):
            pair.send_signal(name, signal_number)
    for name in (*WATCHDOGS, *CONTROLLERS):
        pair.stop_node(name)
    for name in CONTROLLERS:
        renew_boot_id(pair, name)
    pair.start_nodes(*CONTROLLERS, *WATCHDOGS)
    time.sleep(2)


def main():
    with Pair(["shelf.preallocate = false", "journal.sync = false"], journal_size="4M") as pair:
        pair.create_pools()
        pair.run_command("volume", "create", "v", "--size", "8M", "--controller", "a")
        for name in SCRATCH_VOLUMES:
            pair.run_command("volume", "create", name, "--size", "1M", "--controller", "a")
        handle = attach_volume(pair, "v")
        handle.pwrite(b"1" * 4096, 4096 * 2000)
        time.sleep(2)
        pair.throttle_shelves(1)
        fill_journal(pair, handle)
        for reboot_count in range(1, 4):
            if not poll_until(lambda: pair.get_pool()["mirror_state"] == "in_sync", 30):
                raise SetupError(f"p0 is not in_sync: {pair.get_pool()}")
            pool = pair.get_pool()
            print(f"before reboot {reboot_count}, the journal has "
                  f"{pool['journal_size_bytes'] - pool['journal_used_bytes']} free bytes")
            reboot_controllers(pair)
            for name in CONTROLLERS:
                pair.run_command("takeover", name, "--accept-data-loss", "--timeout", "5s",
                                 check=False)
            time.sleep(1)
            if list_aborted_controllers(pair):
                break
        else:
            if pair.get_pool()["state"] != "online":
                raise SetupError(f"p0 is offline: {pair.get_pool()['reason']}")
            pair.throttle_shelves(0)
            pair.run_command("volume", "create", "later", "--size", "1M", "--controller", "a")
            print("OK: p0 is online after 3 reboots, and executes commands")
            return 0
        pair.throttle_shelves(0)
        abort_count = 0
        for _ in range(4):
            abort_count += len(list_aborted_controllers(pair))
            pair.start_nodes(*CONTROLLERS)
            time.sleep(3)
        lines = [line for name in CONTROLLERS for line in pair.read_log(name).splitlines()
                 if "invariant" in line]
        states = [pool["state"] for pool in pair.get_status()["pools"]]
        print(f"BUG: after reboot {reboot_count} and 4 restarts on working disks, the controllers "
              f"have aborted {abort_count} times, and the pools are {states}: {lines[:1]}")
        return 1


if __name__ == "__main__":
    run_script(main)

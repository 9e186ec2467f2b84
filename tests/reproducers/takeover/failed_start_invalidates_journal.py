"""After SIGTERM a controller's journal is valid after a reboot, so a pair that was shut down
cleanly returns without --accept-data-loss.

Case: journal.sync = false. Both controllers are stopped with SIGTERM, and their machines reboot.
The pair link has no address yet, so both controllers exit with status 1 during startup. The
operator corrects the network and reboots again. No process has crashed and no machine has lost
power, but both journals are distrusted, and the pool stays offline.

A reboot is a new value of /proc/sys/kernel/random/boot_id in the machine's mount namespace.

--control leaves out the failed start.
"""

import signal
import subprocess
import sys
import uuid

import nbd

from harness.deployed_pair import CONTROLLERS, WATCHDOGS, Pair
from harness.network import Subnet
from harness.reproducer import SetupError, run_script
from harness.waiting import poll_until


def reboot_controllers(pair):
    for name in CONTROLLERS:
        path = pair.directory / f"boot-{uuid.uuid4()}"
        path.write_text(f"{uuid.uuid4()}\n")
        subprocess.run(
            [
                *pair.network.machines[name].command_prefix,
                "mount",
                "--bind",
                path,
                "/proc/sys/kernel/random/boot_id",
            ],
            check=True,
        )


def change_link_addresses(pair, action):
    for name in CONTROLLERS:
        address = pair.network.get_address(name, Subnet.LINK)
        pair.network.machines[name].configure(f"address {action} {address}/24 dev eth0")


def run_case(is_control):
    with Pair(
        ["journal.sync = false", "shelf.preallocate = false"], journal_size="16M", home_owners=["a"]
    ) as pair:
        pair.create_pools()
        pair.run_command("volume", "create", "v", "--size", "32M", "--controller", "a")
        handle = nbd.NBD()
        handle.connect_uri(f"nbd+unix:///v?socket={pair.attach_volumes('host', 'v')}")
        handle.pwrite(b"x" * 4096, 0)
        for name in WATCHDOGS:
            pair.stop_node(name, signal.SIGTERM)
        # The mirror stays in_sync only if neither controller outlives the other.
        for signal_number in (signal.SIGSTOP, signal.SIGTERM, signal.SIGCONT):
            for name in CONTROLLERS:
                pair.send_signal(name, signal_number)
        if [pair.processes[name].wait(30) for name in CONTROLLERS] != [0, 0]:
            raise SetupError("a controller did not exit with status 0 after SIGTERM")
        if pair.get_pool()["mirror_state"] != "in_sync":
            return None
        reboot_controllers(pair)
        if not is_control:
            change_link_addresses(pair, "delete")
            pair.start_nodes(*CONTROLLERS)
            if [pair.processes[name].wait(30) for name in CONTROLLERS] != [1, 1]:
                raise SetupError("a controller did not exit with status 1 without its link address")
            change_link_addresses(pair, "add")
        reboot_controllers(pair)
        pair.start_nodes(*CONTROLLERS, *WATCHDOGS)
        if not poll_until(lambda: pair.get_pool()["state"] == "online", 20):
            print(f"BUG: the pool is offline 20 s after the start: {pair.get_pool()['reason']}")
            return 1
        if handle.pread(4096, 0) != b"x" * 4096:
            print("BUG: the read returned wrong data")
            return 1
        print("OK: the pool is online with its data")
        return 0


def main():
    for _ in range(10):
        if (status := run_case("--control" in sys.argv)) is not None:
            return status
    raise SetupError("the mirror became stale during each of 10 shutdowns")


if __name__ == "__main__":
    run_script(main)

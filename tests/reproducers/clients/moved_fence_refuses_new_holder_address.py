# Known issue: shows in every run.
"""The holder of a volume must be able to write after a move to another pair.

Under b565d36, an iSCSI host with two storage networks is replaced, which fences the original.
After the upgrade the volume moves to pair1-b, and the fence stores the replacement's addresses.
The replacement reaches pair1-b from another address, and gets Reservation Conflict.
--control keeps the address.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

from harness.earlier_fences import upgrade_after_boots, write_and_log_out
from harness.reproducer import IS_CONTROL, run_scenario
from harness.waiting import wait_until


def run_case(stack, directory):
    cluster, host = upgrade_after_boots(stack, directory, (10, 20), pair_count=2)
    write_and_log_out(host, 20, "N")
    # The move is refused until the pool has seen that the host is disconnected.
    wait_until(lambda: cluster.run("volume", "move", "records", "--to", "pair1-b",
                                   expected_status=None).returncode == 0, "the volume moves", 90)
    host.locate_volume()
    result = host.connect_path(1, "127.0.2.20" if IS_CONTROL else "127.0.2.30").write_sector("S")
    return result != "ok", f"the holder's write got {result!r}"


run_scenario(run_case)

"""A fenced boot can never write again, whichever controller of another pair it reaches.

Under b565d36, an iSCSI host with two storage networks is replaced, which fences the original's
first address. After the upgrade the replacement writes N, and the volume moves to pair1-a. The
original reaches that controller from its second address, and overwrites the sector with O.
--control uses its first address.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

from harness.earlier_fences import upgrade_after_boots, write_and_log_out
from harness.reproducer import IS_CONTROL, run_scenario
from harness.volume_writers import read_first_byte
from harness.waiting import wait_until


def run_case(stack, directory):
    cluster, host = upgrade_after_boots(stack, directory, (10, 20), pair_count=2)
    write_and_log_out(host, 20, "N")
    # The move is refused until the pool has seen that the host is disconnected.
    wait_until(lambda: cluster.run("volume", "move", "records", "--to", "pair1-a",
                                   expected_status=None).returncode == 0, "the volume moves", 90)
    host.locate_volume()
    path = host.connect_path(0, "127.0.1.10" if IS_CONTROL else "127.0.2.10")
    result = path.write_sector("O")
    path.disconnect()
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", f"the fenced machine's write got {result!r}; the sector holds {value!r}"


run_scenario(run_case)

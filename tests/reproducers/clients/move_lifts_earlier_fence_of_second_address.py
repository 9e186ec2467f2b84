"""A fenced boot can never write again, also after a move to another pair.

Under b565d36, an iSCSI host with two storage networks is replaced by one with other addresses,
which fences the original's first address. After the upgrade the replacement writes N and logs out,
so the fence covers the second address too. The volume moves to pair1-b, which discards the holder's
recorded addresses. The original writes O from its second address. The replacement must still be
able to write from its own.
--control moves the volume to pair0-b.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

from harness.earlier_fences import upgrade_after_boots, write_and_log_out
from harness.reproducer import IS_CONTROL, run_scenario
from harness.volume_writers import read_first_byte
from harness.waiting import wait_until


def run_case(stack, directory):
    cluster, host = upgrade_after_boots(stack, directory, (10, 20), pair_count=2)
    write_and_log_out(host, 20, "N")
    destination = "pair0-b" if IS_CONTROL else "pair1-b"
    # The move is refused until the pool has seen that the host is disconnected.
    wait_until(lambda: cluster.run("volume", "move", "records", "--to", destination,
                                   expected_status=None).returncode == 0, "the volume moves", 90)
    host.locate_volume()
    paths = host.connect_two_networks(10, 10)
    result = paths[1].write_sector("O")
    for path in paths:
        path.disconnect()
    value = read_first_byte(stack, directory, cluster, "records")
    holder_result = host.connect_two_networks(20, 20)[1].write_sector("N")
    if holder_result != "ok":
        return True, f"the replacement's write got {holder_result!r}"
    return value != "N", f"the fenced machine's write got {result!r}; the sector holds {value!r}"


run_scenario(run_case)

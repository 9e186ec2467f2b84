"""A fenced boot can never write again, through either controller.

Under b565d36, an iSCSI host with two storage networks is replaced by one with other addresses,
which fences the original's first address. After the upgrade the replacement writes N and logs out.
After a takeover the original writes O from its second address, which the fence does not name.
--control replaces the host after the upgrade.
--early-return has the replacement, which wrote N before the upgrade, never log in again.
--partner-login connects the original to the partner while the replacement writes on the owner.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import sys

from harness.earlier_fences import upgrade_after_boots, write_and_log_out
from harness.reproducer import IS_CONTROL, run_scenario
from harness.volume_writers import read_first_byte

IS_EARLY = "--early-return" in sys.argv and not IS_CONTROL


def run_case(stack, directory):
    cluster, host = upgrade_after_boots(stack, directory, (10,) if IS_CONTROL else (10, 20))
    if "--partner-login" in sys.argv and not IS_CONTROL:
        write_and_log_out(host, 20, "N", partner_number=10)
    elif not IS_EARLY:
        write_and_log_out(host, 20, "N")
    cluster.run("takeover", "pair0-a", "--ignore-host-paths")
    result = host.connect_two_networks(10, 10)[1].write_sector("O")
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", f"the fenced machine's write got {result!r}; the sector holds {value!r}"


run_scenario(run_case)

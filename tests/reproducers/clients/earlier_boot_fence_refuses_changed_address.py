# Known issue: shows in every run.
"""A host that logs out of both controllers can change one address and keep writing.

Under b565d36, an iSCSI host with two storage networks is renumbered, which fences its first
address on pair0-a. After the upgrade it writes and logs out, and pair0-b takes the pool. The host
changes its address on the second network and logs in. Its writes get Reservation Conflict, because
the old fence refuses every address on pair0-b except the recorded one.
--control leaves the renumbering under b565d36 out.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

from harness.earlier_fences import upgrade_after_boots, write_and_log_out
from harness.reproducer import IS_CONTROL, run_scenario


def run_case(stack, directory):
    cluster, host = upgrade_after_boots(stack, directory, (20,) if IS_CONTROL else (10, 20))
    write_and_log_out(host, 20, "N")
    cluster.run("takeover", "pair0-a", "--ignore-host-paths")
    result = host.connect_two_networks(20, 30)[1].write_sector("M")
    return result != "ok", f"the holder's write from its changed address got {result!r}"


run_scenario(run_case)

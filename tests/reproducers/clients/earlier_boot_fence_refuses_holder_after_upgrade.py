"""The holder of a claim sees an upgrade and a takeover as pauses, never as errors.

Under b565d36, an iSCSI host with two storage networks gets new addresses, which fences its former
boot. After the upgrade, that fence covers every address on the other controller, so the next
takeover fails the host's writes with RESERVATION CONFLICT.
--control leaves the former boot out.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

from harness.earlier_fences import upgrade_after_boots
from harness.reproducer import IS_CONTROL, run_scenario


def run_case(stack, directory):
    cluster, host = upgrade_after_boots(stack, directory, (20,) if IS_CONTROL else (10, 20))
    paths = host.connect_two_networks(20, 20)
    assert paths[0].write_sector("2") == "ok"
    host.wait_for_partner_path()
    cluster.run("takeover", "pair0-a")
    result = paths[1].write_sector("3")
    return result != "ok", f"the holder's write after the takeover got {result!r}"


run_scenario(run_case)

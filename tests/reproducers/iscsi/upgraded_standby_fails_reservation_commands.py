"""During an upgrade from b565d36, reservation commands fail on the upgraded standby.

Promise: both portals accept PERSISTENT RESERVE OUT, and hosts see an upgrade only as planned
takeovers.

Case: the owner runs b565d36, and its partner this release, as in the middle of each rolling
upgrade. A host sends REGISTER to the standby, as mpathpersist and fence_scsi do on every path. The
standby adds peer_address to the relayed command, the owner refuses that unknown field, and the host
gets ILLEGAL REQUEST, which it does not retry.

The script now upgrades from the previous release.
--control restarts the partner with the previous release.
"""

from harness.cluster import BINARY
from harness.iscsi_initiator import GOOD, REGISTER_AND_IGNORE, create_iscsi_host
from harness.releases import build_release
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster

PARTNER_NODES = ("pair0-b-watchdog", "pair0-b")


def run_case(stack, directory):
    cluster = stack.enter_context(start_manual_cluster(
        directory=directory, binary=build_release() / "pairstore"))
    cluster.create_volume("data")
    host = create_iscsi_host(cluster, "db1")
    cluster.run("volume", "map", "data", "db1")
    lun = host.find_lun("data")
    cluster.run_dev("kill", *PARTNER_NODES)
    if not IS_CONTROL:
        cluster.binary = BINARY
    cluster.run_dev("start", *reversed(PARTNER_NODES))
    sessions = [host.log_in(0), host.log_in(1)]
    cluster.wait_for_pool(current_owner="pair0-a", mirror_state="in_sync", takeover_possible=True)
    owner_response, standby_response = (
        session.change_reservation(lun, REGISTER_AND_IGNORE, 0, 1) for session in sessions
    )
    assert owner_response.status == GOOD, owner_response
    assert not standby_response.is_retryable(), standby_response
    is_bug = standby_response.status != GOOD
    print(f"{'BUG' if is_bug else 'OK'}: REGISTER on the standby got {standby_response}")
    return int(is_bug)


if __name__ == "__main__":
    run_scenario(run_case)

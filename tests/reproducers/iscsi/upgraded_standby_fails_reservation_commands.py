"""During an upgrade from b565d36, reservation commands fail on the upgraded standby.

Promise: both portals accept PERSISTENT RESERVE OUT, and hosts see an upgrade only as planned
takeovers.

Case: the owner runs b565d36, and its partner this release, as in the middle of each rolling
upgrade. A host sends REGISTER to the standby, as mpathpersist and fence_scsi do on every path. The
standby adds peer_address to the relayed command, the owner refuses that unknown field, and the host
gets ILLEGAL REQUEST, which it does not retry.

--control restarts the partner with b565d36.
"""

from iscsi_support import GOOD, REGISTER_AND_IGNORE, run_script

from harness.releases import THIRD_RELEASE, build_release

PARTNER_NODES = ("pair0-b-watchdog", "pair0-b")


def run_case(cluster, is_control):
    current_binary = cluster.binary
    cluster.binary = str(build_release(THIRD_RELEASE) / "pairstore")
    cluster.start()
    cluster.create_volume("data")
    host = cluster.create_host("db1")
    cluster.run("volume", "map", "data", "db1")
    lun = host.find_lun("data")
    cluster.run_dev("kill", *PARTNER_NODES)
    if not is_control:
        cluster.binary = current_binary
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
    run_script(run_case)

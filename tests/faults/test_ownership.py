"""A pool never has two owners, and has one again once the faults end."""

import itertools
import subprocess
import time
from typing import Optional

import pytest

from faults.isolated_pair import HOST, LOCAL_LOGS, OWNER, PARTNER, IsolatedPair
from faults.recorded_load import RecordedLoad
from harness.cluster import CONTROLLERS, SHELVES
from harness.network import HALF_OF_HOST_PORTS
from harness.waiting import wait_until


@pytest.mark.parametrize("order", itertools.permutations(["link", "shelves", "hosts"]),
                         ids="-".join)
def test_networks_fail_one_after_another(
        pair: IsolatedPair, load: RecordedLoad, order: tuple[str, ...]) -> None:
    for network_name in order:
        if network_name == "link":
            pair.cut_link()
        else:
            pair.network.partition([OWNER], SHELVES if network_name == "shelves" else [HOST])
        time.sleep(3)  # Longer than each detection timeout.
        load.wait_for_writes(CONTROLLERS if network_name == order[0] else [PARTNER])
    pair.return_pools_home()
    load.verify(is_service_promised=False)


@pytest.mark.parametrize("is_link_cut, log_location", [
    pytest.param(False, "controllers", id="link-up"),
    pytest.param(False, "shelves", id="link-up-shelves"),
    pytest.param(True, "shelves", id="link-cut")])
def test_both_controllers_start_at_once(
        pair: IsolatedPair, load: RecordedLoad, is_link_cut: bool) -> None:
    for _ in range(3):
        pair.kill_both_controllers()
        assert all(pool["state"] == "offline" for pool in pair.cluster.get_pools())
        if is_link_cut:
            pair.cut_link()
        pair.start_nodes(*CONTROLLERS)
        load.wait_for_writes()
        pair.restore_redundancy()
    load.verify(is_service_promised=False)


@LOCAL_LOGS
def test_restarted_controllers_wait_for_the_link_to_compare_their_logs(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.kill_both_controllers()
    pair.cut_link()
    pair.start_nodes(*CONTROLLERS)
    wait_until(lambda: "check the pair link" in pair.get_pool()["reason"], "the pool waits")
    load.assert_no_replies(OWNER)
    pair.restore_redundancy()
    load.verify(is_service_promised=False)


@pytest.mark.load(hosts=32, queue_depth=256)
@pytest.mark.parametrize("is_isolated", [False, True], ids=["connected", "isolated"])
def test_resumed_owner_neither_writes_nor_serves_old_data(
        pair: IsolatedPair, load: RecordedLoad, is_isolated: bool) -> None:
    # Half of the hosts miss the takeover, and keep sending to OWNER while the others overwrite.
    pair.network.drop_packets([PARTNER], [HOST], condition=HALF_OF_HOST_PORTS)
    pair.cut_link()
    pair.pause_nodes(OWNER)
    if is_isolated:
        pair.network.partition([OWNER], SHELVES)
    load.wait_for_writes([OWNER], count=300)
    pair.resume_nodes(OWNER)
    load.wait_for_writes(count=500)
    pair.return_pools_home()
    load.verify()


@pytest.mark.parametrize("killed_node", [None, OWNER, PARTNER],
                         ids=["no-crash", "destination-crash", "source-crash"])
def test_giveback_stops_halfway(
        pair: IsolatedPair, load: RecordedLoad, killed_node: Optional[str]) -> None:
    pair.cluster.run("takeover", OWNER)
    pair.restore_redundancy()
    # The destination cannot reserve the disks, and does not know that yet.
    log_offset = len(pair.cluster.read_log(PARTNER))
    pair.network.partition([OWNER], SHELVES)
    command = pair.cluster.make_command("giveback", OWNER, "--timeout", "3s")
    with subprocess.Popen(command) as giveback:
        wait_until(lambda: "stopped serving" in pair.cluster.read_log(PARTNER)[log_offset:]
                   or giveback.poll() is not None, "the source has released the pool, or refused")
        if killed_node:
            pair.kill_nodes(killed_node)
            pair.network.heal()
        if killed_node == PARTNER:  # It may have taken the pool again, without a mirror.
            pair.start_nodes(PARTNER)
        load.wait_for_writes()
    pair.return_pools_home()
    load.verify()


def test_giveback_is_vetoed_if_the_destination_lacks_a_shelf(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.cluster.run("takeover", OWNER)
    pair.network.partition([OWNER], [SHELVES[0]])
    wait_until(lambda: SHELVES[0] in pair.get_pool()["handover_veto"], "the veto is reported")
    refusal = pair.cluster.run("giveback", OWNER, "--timeout", "1s", expected_status=1)
    assert SHELVES[0] in refusal.stderr
    assert pair.get_pool()["current_owner"] == PARTNER
    pair.return_pools_home()
    load.verify()

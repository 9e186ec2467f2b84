"""By default, the local logs replace the disk log while the mirror is in sync."""

import shutil

from faults.isolated_pair import LOCAL_LOG_TIMEOUT_SECONDS, LOCAL_LOGS, OWNER, PARTNER
from harness.cluster import CONTROLLERS, SHELVES
from harness.waiting import wait_until

pytestmark = LOCAL_LOGS


def wait_for_local_logs(pair):
    pair.cluster.wait_for_pools(log_location="controllers", timeout=LOCAL_LOG_TIMEOUT_SECONDS)


def cut_power(pair, *machines):
    """Stop machines. Their mapped journals lose every page."""
    controllers = [machine for machine in machines if machine in CONTROLLERS]
    nodes = [*(f"{controller}-watchdog" for controller in controllers), *machines]
    pair.pause_nodes(*nodes)
    pair.kill_nodes(*nodes)
    for controller in controllers:
        pair.get_journal_path(controller).unlink()


def test_site_outage_needs_no_command(pair, load):
    wait_for_local_logs(pair)
    load.wait_for_writes()
    cut_power(pair, *CONTROLLERS, *SHELVES)
    pair.restore_redundancy()
    load.verify(is_service_promised=False)


def test_site_outage_needs_no_log_disk(pair, load):
    wait_for_local_logs(pair)
    load.wait_for_writes()
    cut_power(pair, *CONTROLLERS, *SHELVES)
    for path in (pair.cluster.directory / SHELVES[0]).glob("*-log.disk"):
        path.unlink()
    pair.restore_redundancy()
    load.verify(is_service_promised=False)


def test_site_outage_destroys_one_controller(pair, load):
    wait_for_local_logs(pair)
    load.wait_for_writes()
    cut_power(pair, *CONTROLLERS, *SHELVES)
    shutil.rmtree(pair.cluster.directory / OWNER)
    pair.start_nodes(*SHELVES, *CONTROLLERS)
    wait_until(lambda: all("has lost its local log" in pool["reason"]
                           for pool in pair.cluster.get_pools()), "the pools wait")
    pair.cluster.run("takeover", OWNER, "--from-disk-log")
    pair.restore_redundancy()
    load.verify(is_service_promised=False)


def test_two_destroyed_controllers_leave_the_pools_offline(pair, load):
    wait_for_local_logs(pair)
    load.wait_for_writes()
    cut_power(pair, *CONTROLLERS)
    for controller in CONTROLLERS:
        shutil.rmtree(pair.cluster.directory / controller)
    pair.start_nodes(*CONTROLLERS)
    wait_until(lambda: "--accept-data-loss" in pair.get_pool()["reason"], "the pool waits")
    load.assert_no_replies(OWNER)


def test_survivor_loses_power_before_its_first_checkpoint(pair, load):
    wait_for_local_logs(pair)
    pair.throttle_shelves("4K")
    cut_power(pair, OWNER)
    pair.wait_for_owner(PARTNER)
    load.wait_for_writes()
    cut_power(pair, PARTNER)
    pair.throttle_shelves("0")
    pair.start_nodes(PARTNER, f"{PARTNER}-watchdog")
    load.verify(is_service_promised=False)


def test_stale_mirror_needs_no_command(pair, load):
    wait_for_local_logs(pair)
    pair.cut_link()
    pair.cluster.wait_for_pools(state="online", mirror_state="stale", takeover_possible=True)
    load.wait_for_writes()
    cut_power(pair, OWNER)
    load.verify()


def test_removed_local_log_returns_the_pool_to_the_disk_log(pair, load):
    wait_for_local_logs(pair)
    (pair.cluster.directory / PARTNER / f"{OWNER}-pool0.log").unlink()
    wait_until(lambda: f"the local log of {PARTNER}" in pair.get_pool()["local_log_obstacle"],
               "status names the local log")
    assert pair.get_pool()["log_location"] == "shelves"
    load.verify()

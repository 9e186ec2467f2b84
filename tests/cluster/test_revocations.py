"""A revocation applies wherever it can, although a pool is offline or etcd is full."""

import json

import pytest

from cluster.etcd import read_prefix, write_keys
from cluster.test_inventory import get_error, get_mappings, run_lines
from cluster.test_tokens import is_readable, read_token_keys
from harness.api import get_address, send_http_request
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.journal_loss import stop_controllers
from harness.tokens import create_operator
from harness.waiting import wait_until

pytestmark = pytest.mark.cluster_settings({"journal.sync": "true", **STALL_TOLERANT_SETTINGS})


def set_space_alarm(cluster, action):
    address = get_address(cluster, "etcd")
    header = json.loads(send_http_request(address, "POST", "/v3/maintenance/status", b"{}", {})[1])
    body = {"action": action, "memberID": header["header"]["member_id"], "alarm": "NOSPACE"}
    status, response = send_http_request(address, "POST", "/v3/maintenance/alarm",
                                         json.dumps(body).encode(), {})
    assert status == 200, response


def test_hosts_of_revoked_tokens_end_while_another_pair_is_offline(unstarted_cluster):
    cluster = unstarted_cluster.start("--pairs", 2, pool_size="64M")
    creator = create_operator(cluster, "administrator")
    handles = []
    for index in range(4):
        volume = cluster.create_volume(f"data{index}", "1M", "pair0-a")
        view = create_operator(creator, f"descendant{index}", "operator")
        handles.append(cluster.resources.enter_context(Gateway(view, [volume])).connect(volume))
    assert all(map(is_readable, handles))
    stop_controllers(cluster, "pair1")
    assert "pair1" in get_error(cluster, "token revoke administrator --timeout 3s")
    assert cluster.run_json("host", "list")["hosts"] == []
    wait_until(lambda: not any(map(is_readable, handles)), "the hosts have ended")


@pytest.mark.parametrize("is_restored", [False, True], ids=["etcd_down", "etcd_restored"])
def test_revocation_that_no_pool_has_outlasts_etcd(cluster, is_restored):
    revoked = create_operator(cluster, "administrator")
    descendant, other = create_operator(revoked, "operator"), create_operator(cluster, "read-only")
    old_keys = read_token_keys(cluster)
    other.run("volume", "list")
    stop_controllers(cluster, "pair0")
    cluster.run("token", "revoke", "administrator", "--timeout", "1s", expected_status=1)
    assert "administrator" not in read_prefix(cluster, "tokens/")
    cluster.run_dev("kill", "manager")
    if is_restored:
        write_keys(cluster, old_keys)
    else:
        cluster.run_dev("kill", "etcd")
    cluster.run_dev("start", "pair0-a", "pair0-b")
    cluster.wait_for_pools(state="online")
    cluster.run_dev("start", "manager")
    wait_until(lambda: other.run("status", expected_status=None).returncode == 0)
    for view in (revoked, descendant):
        view.run("status", expected_status=1)
    if is_restored:
        wait_until(lambda: "administrator" not in read_prefix(cluster, "tokens/"))


def test_token_is_revoked_while_etcd_is_full(cluster):
    operator, reader = create_operator(cluster, "operator"), create_operator(cluster, "read-only")
    with Gateway(operator, [cluster.create_volume("data", "1M")]) as gateway:
        handle = gateway.connect("data")
        assert is_readable(handle)
        set_space_alarm(cluster, "ACTIVATE")
        assert "space quota" in get_error(cluster, "volume create log --size 1M --timeout 2s")
        assert "space quota" in reader.run("status").stdout
        error = get_error(cluster, "token revoke operator")
        assert "revocation is in effect," in error and "space quota" in error
        assert not is_readable(handle)
    operator.run("status", expected_status=1)
    set_space_alarm(cluster, "DEACTIVATE")
    cluster.create_volume("log", "1M")
    assert "space quota" not in reader.run("status").stdout
    wait_until(lambda: "operator" not in read_prefix(cluster, "tokens/"))
    wait_until(lambda: cluster.run_json("host", "list")["hosts"] == [])


def test_host_that_leaves_its_group_loses_the_volumes_of_online_pools(unstarted_cluster):
    cluster = unstarted_cluster.start("--pairs", 2, pool_size="64M")
    register_host(cluster, "db1")
    cluster.run("host", "set-group", "db1", "databases")
    for name, controller in (("data", "pair0-a"), ("log", "pair1-a")):
        cluster.create_volume(name, "1M", controller)
        cluster.run("volume", "map", name, "databases", "--host-group")
    stop_controllers(cluster, "pair1")
    error = get_error(cluster, "host leave-group db1 --timeout 3s")
    assert "pair1" in error and "repeat the command" in error
    assert get_mappings(cluster, "data") == {}
    cluster.run_dev("start", "pair1-a", "pair1-b")
    cluster.wait_for_pools(state="online")
    run_lines(cluster, "host leave-group db1")
    assert get_mappings(cluster, "log") == {}

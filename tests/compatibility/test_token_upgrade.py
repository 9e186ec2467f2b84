"""Tokens and key rotation in a cluster of which a part runs the previous release."""

from compatibility.test_older_peers import upgrade_nodes
from end_to_end.test_key_rotation import (finish_rotation, read_wrapped_keys, restart_controllers,
                                          write_new_key)
from harness.api import ApiClient
from harness.redundancy import wait_for_redundancy
from harness.tokens import create_operator, get_token, use_token


def test_mixed_pair_keeps_its_key_until_both_controllers_are_upgraded(
        unstarted_cluster, unstarted_released, start_writer):
    cluster = unstarted_cluster
    released = unstarted_released.start(settings={"journal.sync": True})
    writer = start_writer(released, released.create_volume("data"))
    wrapped_keys = read_wrapped_keys(cluster)
    write_new_key(cluster.directory)
    for controller in ("pair0-a", "pair0-b"):
        assert f"{controller} runs an earlier release" in cluster.run(
            "key", "rotate", expected_status=1).stderr
        assert read_wrapped_keys(cluster) == wrapped_keys
        wait_for_redundancy(cluster)
        # The pool stays usable on a controller that has read the new key, and on one that has not.
        upgrade_nodes(cluster, controller)
        writer.wait_for_progress()
    cluster.run("key", "rotate")
    finish_rotation(cluster)
    restart_controllers(cluster)
    writer.wait_for_progress()
    assert not read_wrapped_keys(cluster) & wrapped_keys


def test_new_manager_serves_old_tokens_and_old_controllers(unstarted_cluster, unstarted_released):
    cluster = unstarted_cluster
    released = unstarted_released.start(settings={"giveback.automatic": False})
    token = released.run("token", "create", "old", "--role", "administrator").stdout.strip()
    upgrade_nodes(cluster, "manager")
    old = use_token(cluster, token)
    assert old.run_json("token", "list")["tokens"][0]["expires"] is None
    limited = create_operator(old, "limited", "administrator")
    unlimited = create_operator(cluster, "unlimited", "read-only", "--expires", "never")
    wait_for_redundancy(cluster)
    limited.run("takeover", "pair0-a")
    assert limited.get_pool()["current_owner"] == "pair0-b"
    assert "of pair0-a are missing" in limited.run("audit", "list", expected_status=1).stderr
    cluster.run("token", "revoke", "old")
    limited.run("status", expected_status=1)

    # The old manager knows neither expiries nor creators, so it refuses a token that has one.
    expiring = create_operator(cluster, "expiring", "read-only")
    cluster.run_dev("kill", "manager")
    released.run_dev("start", "manager")
    for view, status in ((limited, 401), (expiring, 401), (unlimited, 200)):
        ApiClient(cluster, get_token(view)).send_request("GET", "/v1/pairs", expected_status=status)

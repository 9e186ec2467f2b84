"""Planned operations and gateways that reach only one controller."""

import time

import pytest

from faults.isolated_pair import HOST, OTHER_HOST, OWNER, PARTNER, IsolatedPair
from harness.gateway import Gateway
from harness.host_paths import get_path_states
from harness.waiting import wait_until


def wait_for_states(pair: IsolatedPair, *expected: list[str]) -> dict[str, list[str]]:
    wait_until(lambda: sorted(get_path_states(pair.cluster).values()) == list(expected),
               f"the paths are {expected}")
    return get_path_states(pair.cluster)


@pytest.mark.settings('giveback.stable_period = "1s"')
def test_one_idle_gateway_of_two_with_the_cluster_file_vetoes_giveback(pair: IsolatedPair) -> None:
    with (Gateway(pair.get_view(HOST), [pair.cluster.create_volume("first")]),
          Gateway(pair.get_view(OTHER_HOST), [pair.cluster.create_volume("second")]) as gateway):
        handle = gateway.connect("second")
        wait_for_states(pair, ["live", "live"], ["live", "live"])
        pair.kill_nodes(OWNER)
        pair.wait_for_owner(PARTNER)
        pair.network.partition([OWNER], [OTHER_HOST])
        pair.start_nodes(OWNER)
        pair.cluster.wait_for_pools(takeover_possible=True)
        states = wait_for_states(pair, ["down", "live"], ["live", "live"])
        cut_off_name, other_name = sorted(states, key=states.__getitem__)
        time.sleep(3)
        assert pair.get_pool()["current_owner"] == PARTNER

        for command in (["giveback", OWNER], ["rolling-restart"]):
            refusal = pair.cluster.run(*command, "--timeout", "10s", expected_status=1)
            error = refusal.stderr.splitlines()[-1]
            assert f"'{cut_off_name}'" in error and f"'{other_name}'" not in error
        handle.pwrite(b"a" * 512, 0)
        pair.network.heal()
        pair.wait_for_owner(OWNER)
        assert handle.pread(512, 0) == b"a" * 512


def test_rolling_restart_keeps_the_relay_of_a_gateway(pair: IsolatedPair) -> None:
    with (Gateway(pair.get_view(HOST), [pair.cluster.create_volume("first")]),
          Gateway(pair.get_view(OTHER_HOST), [pair.cluster.create_volume("second")])):
        pair.cluster.run("takeover", OWNER)
        pair.network.partition([PARTNER], [OTHER_HOST])
        states = wait_for_states(pair, ["live", "live"], ["live", "relayed"])
        refusal = pair.cluster.run("rolling-restart", "--timeout", "2s", expected_status=1).stderr
        assert f"stopped at {OWNER}" in refusal
        assert f"'{max(states, key=states.__getitem__)}'" in refusal

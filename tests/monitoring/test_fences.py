"""A fence shows wherever an operator looks, until it is lifted."""

from harness.gateway import Gateway
from harness.hosts import register_host
from harness.waiting import wait_until
from monitoring.test_events import list_events
from monitoring.test_metrics import get_metrics_ports, wait_for_metric


def test_fence_is_reported_across_a_takeover_until_it_is_lifted(cluster):
    cluster.create_volume("data")
    primary, standby = (register_host(cluster, name, "data") for name in ("db1", "db2"))
    ports = get_metrics_ports(cluster)
    with Gateway(primary, ["data"]), Gateway(standby, ["data"], "--force"):
        [event] = wait_until(lambda: list_events(cluster, "--type", "fence"))
    [name] = cluster.run_json("volume", "show", "data")["fences"]
    assert name.startswith("db1") and f"volume unfence data {name}" in event["message"]
    wait_for_metric(ports["pair0-a"], "pool_fences", 1, pool="pair0-a-pool0")

    cluster.run("takeover", "pair0-a")
    [pool] = cluster.wait_for_pools("pair0-a", state="online", fence_count=1)
    assert pool["fences"] == [{"volume": "data", "writer": name}]
    assert f"{name} is fenced from data" in cluster.run("status").stdout

    cluster.run("volume", "unfence", "data", name)
    wait_for_metric(ports["pair0-b"], "pool_fences", 0, pool="pair0-a-pool0")
    assert "fenced" not in cluster.run("status").stdout
    wait_until(lambda: "lifted" in list_events(cluster, "--type", "fence")[-1]["message"])

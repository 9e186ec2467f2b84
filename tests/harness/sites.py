"""Two local clusters that replicate to each other."""

import datetime
import json
import time

from harness.cluster import Cluster, JsonObject
from harness.ports import reserve_ports
from harness.waiting import wait_until
from harness.wide_area_link import WideAreaLink


def connect_sites(source: Cluster, source_name: str, destination: Cluster, destination_name: str,
                  round_trip_seconds: float = 0) -> None:
    """Let source send replicas to destination."""
    path = source.directory / f"{destination_name}.json"
    destination.run("remote", "export", source_name, "--output", path)
    if round_trip_seconds > 0:
        credential = json.loads(path.read_text())
        next_port = source.resources.enter_context(reserve_ports())
        link = source.resources.enter_context(WideAreaLink(round_trip_seconds))
        for pair in credential["pairs"]:
            for controller in pair["controllers"]:
                for pool_index in range(len(pair["pools"])):
                    link.forward_port(next_port + pool_index, controller["port"] + pool_index)
                controller["port"] = next_port
                next_port += len(pair["pools"])
        path.write_text(json.dumps(credential))
    source.run("remote", "add", destination_name, "--file", path)


def get_replication(cluster: Cluster, name: str) -> JsonObject:
    """Return an empty object if the cluster lacks it."""
    replications: list[JsonObject] = cluster.run_json("replication", "list")["replications"]
    return next((entry for entry in replications if entry["name"] == name), {})


def parse_time(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()


def wait_for_state(cluster: Cluster, name: str, state: str) -> JsonObject:
    def get_match() -> JsonObject:
        replication = get_replication(cluster, name)
        return replication if replication.get("state") == state else {}

    return wait_until(get_match, f"replication {name} is in state {state}")


def wait_for_update(destination: Cluster, name: str) -> None:
    """Wait until the replica has every write that was acknowledged before this call."""
    start_time = time.time()

    def is_current() -> bool:
        point = get_replication(destination, name).get("recovery_point")
        return point is not None and parse_time(point) > start_time

    wait_until(is_current, f"replication {name} has a new recovery point")

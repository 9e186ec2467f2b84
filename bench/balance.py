#!/usr/bin/python3
"""Run `pairstore balance` on local pairs of which 1% of the hosts issue 40% of the writes.

Throttled shelves give each pair a capacity that one machine can exceed. The busy hosts start on one
pair. The command fails if a request fails or reads wrong data.
"""

import argparse
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness.api import ApiClient  # noqa: E402
from harness.bench_process import BenchProcess  # noqa: E402
from harness.cluster import STALL_TOLERANT_SETTINGS, Cluster  # noqa: E402

PAIR_COUNT = 4
HOST_COUNT = 200  # Each has one volume.
BUSY_HOST_COUNT = HOST_COUNT // 100
BUSY_WEIGHT = 0.4 / 0.6 * (HOST_COUNT - BUSY_HOST_COUNT) / BUSY_HOST_COUNT
FLEET_LOAD = 0.45  # Of the sum of the capacities.
SETTLING_SECONDS = 10


def create_volumes(api: ApiClient) -> list[str]:
    names = [f"db{index}" for index in range(HOST_COUNT)]
    for index, name in enumerate(names):
        pair_index = 0 if index < BUSY_HOST_COUNT else index % PAIR_COUNT
        api.send_request("POST", "/v1/volumes", {"name": name, "size_bytes": 16 << 20,
                                                 "controller": f"pair{pair_index}"})
    return names


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new directory for the cluster")
    parser.add_argument("--shelf-rate", default="16M", help="bytes per second; default: 16M")
    parser.add_argument("--rounds", type=int, default=4, help="default: 4")
    arguments = parser.parse_args()
    arguments.directory.mkdir()
    with Cluster(arguments.directory) as cluster:
        cluster.start("--pairs", PAIR_COUNT, pool_size="2G", settings=STALL_TOLERANT_SETTINGS)
        shelves = [shelf["name"] for shelf in cluster.get_status()["shelves"]]
        cluster.run_dev("throttle", *shelves, "--rate", arguments.shelf_rate)
        api = ApiClient(cluster)
        for controller in cluster.get_status()["controllers"]:
            api.send_request("POST", f"/v1/controllers/{controller['name']}/measure", {})
        capacity = sum(pair["capacity_writes_per_second"]
                       for pair in api.send_request("GET", "/v1/balance")["pairs"])
        weights = [BUSY_WEIGHT] * BUSY_HOST_COUNT + [1] * (HOST_COUNT - BUSY_HOST_COUNT)
        with BenchProcess(cluster, *create_volumes(api), hosts=HOST_COUNT, weight=weights,
                          rate=round(FLEET_LOAD * capacity), block_size="8K", threads=2,
                          duration="1h") as bench:
            for index in range(arguments.rounds):
                time.sleep(SETTLING_SECONDS)
                print(f"\nRound {index + 1}")
                print(cluster.run("balance", "--dry-run").stdout.rstrip())
                cluster.run("balance")
            report = bench.stop()
        print(f"\nThe longest pause of a host was {report['longest_pause_ms']:.0f} ms")


if __name__ == "__main__":
    main()

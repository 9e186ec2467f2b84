# Extended: its 100 concurrent commands need an idle machine.
"""Parallel `volume map --host-group` commands for different volumes of one pool fail.

Promise: changes of different volumes are independent, and succeed in a healthy cluster.
Trigger: 100 commands run at once, each for its own volume, with a group of 8 hosts.
Effect: Some exit with "other requests keep changing", and leave a group without all its mappings.
Cause: Each request advances the pool's catalog generation twice, which refuses the commands of all
other requests. Those advances are themselves conditional on the generation, and a refused command
is repeated without a delay, so the number of attempts grows quadratically.
--control runs the same commands one at a time.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import get_output
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, run_script, start_cluster

VOLUMES = [f"data{index}" for index in range(100)]
HOSTS = [f"db{index}" for index in range(8)]


def run_case():
    with start_cluster(pool_size="256M") as cluster:
        for host in HOSTS:
            register_host(cluster, host)
            cluster.run("host", "set-group", host, "pharmacy")
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda volume: cluster.create_volume(volume, "1M"), VOLUMES))

        def map_volume(volume):
            return cluster.run("volume", "map", volume, "pharmacy", "--host-group",
                               expected_status=None)

        start_time = time.monotonic()
        with ThreadPoolExecutor(1 if IS_CONTROL else len(VOLUMES)) as executor:
            results = list(executor.map(map_volume, VOLUMES))
        duration = time.monotonic() - start_time
        errors = [get_output(result) for result in results if result.returncode != 0]
        return bool(errors), (f"{len(errors)} of {len(VOLUMES)} commands failed in "
                              f"{duration:.1f} s: {errors[:1]}")


run_script(run_case)

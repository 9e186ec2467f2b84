"""`open_timeout` bounds how long open_volume() waits for a pool that does not answer.

Two shelves are down, so `status` reports the pool as offline. A program calls open_volume() with an
open_timeout of 3 s and no request_timeout, which is the default.
--control stops both controllers instead of two shelves.
"""

import subprocess

from harness.client_processes import build_program
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

LIMIT_SECONDS = 40
SOURCE = r"""
#include <pairstore/client.h>

#include <iostream>
int main(int, char** arguments) {
  auto cluster =
      pairstore::open_cluster(arguments[1], {.open_timeout = std::chrono::seconds(3)}).value();
  const auto volume = cluster->open_volume("records");
  std::cout << (volume ? "opened" : volume.error().message) << std::endl;
}
"""


def run_case(stack, directory):
    program = build_program(directory, SOURCE)
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    host = register_host(cluster, "db1", "records")
    cluster.run_dev(
        "kill", *(("pair0-a", "pair0-b") if IS_CONTROL else ("pair0-shelf0", "pair0-shelf1"))
    )
    cluster.wait_for_pools(state="offline")
    try:
        result = subprocess.run(
            [program, host.config_path],
            capture_output=True,
            text=True,
            timeout=LIMIT_SECONDS,
            check=True,
        )
    except subprocess.TimeoutExpired:
        return (
            True,
            f"open_volume() with an open_timeout of 3 s has not returned after {LIMIT_SECONDS} s",
        )
    return False, f"open_volume() returned: {result.stdout.strip()}"


run_scenario(run_case)

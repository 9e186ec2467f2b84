"""Destroying the Cluster releases the claim, and the library does not crash its program.

The program keeps its Cluster and Volume in global variables, writes one block and returns from
main(). The cluster uses TLS, as it does on every address but loopback, and the partner of the
pool's owner is down, as after any takeover.
--exit keeps them in local variables and calls exit(), so that no destructor of the program runs.
--control destroys both objects before main() returns.
"""

import collections
import subprocess
import sys

from harness.client_processes import build_program
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

RUN_COUNT = 150
MODE = "local" if IS_CONTROL else "exit" if "--exit" in sys.argv else "global"
SOURCE = r"""
#include <pairstore/client.h>
#include <vector>
std::unique_ptr<pairstore::Cluster> cluster;
std::unique_ptr<pairstore::Volume> volume;
int main(int, char** arguments) {
  cluster = pairstore::open_cluster(arguments[1]).value();
  volume = cluster->open_volume("records").value();
  if (!volume->write(0, std::vector<std::byte>(4096))) return 1;
  if (arguments[2] == std::string("global")) return 0;
  const auto local_cluster = std::move(cluster);
  const auto local_volume = std::move(volume);
  if (arguments[2] == std::string("exit")) std::exit(0);
}
"""


def run_case(stack, directory):
    program = build_program(directory, SOURCE)
    cluster = enter_cluster(stack, directory, settings={"tls.mode": "always"})
    cluster.create_volume("records", controller="pair0-a")
    host = register_host(cluster, "db1", "records")
    cluster.run_dev("kill", "pair0-b")
    statuses = collections.Counter(
        subprocess.run([program, host.config_path, MODE], timeout=30).returncode
        for _ in range(RUN_COUNT)
    )
    holder = cluster.run_json("volume", "show", "records")["writer"]
    return (
        any(status < 0 for status in statuses),
        (
            f"exit statuses of {RUN_COUNT} runs: {dict(statuses)}; holder of the claim afterwards:"
            f" {holder!r}"
        ),
    )


run_scenario(run_case)

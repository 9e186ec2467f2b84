"""The claim is released when the writer's last gateway or library client exits in order.

A library program without an instance_name is killed, starts again, and later exits in order. No
client of its machine runs any more. Another host then opens the volume.
--control leaves the killed run out.
"""

import subprocess
import time

from harness.client_processes import build_program
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

SOURCE = r"""
#include <pairstore/client.h>
#include <csignal>
#include <iostream>
int main(int argument_count, char** arguments) {
  const auto cluster = pairstore::open_cluster(arguments[1]).value();
  const auto volume = cluster->open_volume("records");
  std::cout << (volume ? "opened" : volume.error().message) << std::endl;
  if (argument_count > 2) raise(SIGKILL);
}
"""


def run_case(stack, directory):
    program = build_program(directory, SOURCE)
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    db1 = register_host(cluster, "db1", "records")
    db2 = register_host(cluster, "db2", "records")

    def run_program(host, *arguments):
        return subprocess.run(
            [program, host.config_path, *arguments], capture_output=True, text=True, timeout=30
        ).stdout.strip()

    if not IS_CONTROL:
        assert run_program(db1, "crash") == "opened"
        time.sleep(12)
    assert run_program(db1) == "opened"
    result = run_program(db2)
    return result != "opened", f"after the orderly exit of db1's last client, db2 gets: {result}"


run_scenario(run_case)

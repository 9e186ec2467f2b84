"""The library does not abort or hang its program.

A program with an open volume forks a child, which does not use the library and returns from main(),
so that its copies of the Volume and Cluster are destroyed. The parent then writes 8 MiB.
--control ends the child with _exit().
"""

import subprocess

from harness.client_processes import build_program
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

SOURCE = r"""
#include <pairstore/client.h>
#include <sys/wait.h>
#include <unistd.h>
#include <vector>
int main(int argument_count, char** arguments) {
  const auto cluster = pairstore::open_cluster(arguments[1]).value();
  const auto volume = cluster->open_volume("records").value();
  if (fork() == 0) {
    if (argument_count > 2) _exit(0);
    alarm(3);
    return 0;
  }
  wait(nullptr);
  return volume->write(0, std::vector<std::byte>(8 << 20)) ? 0 : 1;
}
"""


def run_case(stack, directory):
    program = build_program(directory, SOURCE)
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    command = [
        program,
        register_host(cluster, "db1", "records").config_path,
        *(["_exit"] * IS_CONTROL),
    ]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    except subprocess.TimeoutExpired:
        return True, "the parent's write has not returned after 30 s"
    return (
        result.returncode != 0,
        f"the parent's exit status is {result.returncode} {result.stderr.strip()}",
    )


run_scenario(run_case)

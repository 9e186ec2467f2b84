# Known issue: shows in some runs.
"""libpairstore reports a failed allocation as an error.

A program lowers RLIMIT_DATA to 1 MiB and starts 200 writes of 8 MiB. It aborts with an uncaught
std::bad_alloc. --control keeps the limit, and starts four writes.
"""

import signal
import subprocess

from harness.client_processes import build_program
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

SOURCE = r"""
#include <pairstore/client.h>
#include <sys/resource.h>
#include <unistd.h>
#include <latch>
#include <vector>
int main(int argument_count, char** arguments) {
  const bool has_limit = argument_count > 2;
  const auto cluster = pairstore::open_cluster(arguments[1]).value();
  const auto volume = cluster->open_volume("records").value();
  const std::vector<std::byte> data(8 << 20, std::byte{1});
  const rlimit data_limit{1 << 20, 1 << 20}, core_limit{0, 0};
  setrlimit(RLIMIT_CORE, &core_limit);
  if (has_limit && setrlimit(RLIMIT_DATA, &data_limit) != 0) return 2;
  const int write_count = has_limit ? 200 : 4;
  std::latch completions(write_count);
  for (int index = 0; index < write_count; ++index) {
    volume->write_async(0, data, [&](pairstore::Status) { completions.count_down(); });
  }
  completions.wait();
  _exit(0);
}
"""


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    result = subprocess.run(
        [build_program(directory, SOURCE), cluster.config_path, *([] if IS_CONTROL else ["limit"])],
        capture_output=True, text=True, timeout=120)
    assert result.returncode in (0, -signal.SIGABRT), result
    return result.returncode != 0, f"the program ended with {result.returncode}: {result.stderr!r}"


run_scenario(run_case)

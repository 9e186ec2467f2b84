"""A volume limit delays only that volume, and a takeover stalls requests for at most 15 s.

One library Cluster has `records`, without a limit, and `archive`, with a limit of 20 IOPS. The
owner hangs, and before the takeover the program starts 1,000 writes of 4 KiB to `archive`. It keeps
256 writes to `records` in flight throughout.
--control starts the writes to `archive` after the takeover.
"""

import subprocess
import time

from harness.client_processes import build_program, start_process
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

SOURCE = r"""
#include <pairstore/client.h>

#include <atomic>
#include <iostream>
#include <thread>
#include <vector>
const std::vector<std::byte> block(4096);
std::atomic<long> write_count;
void start_write(pairstore::Volume& volume, uint64_t offset) {
  volume.write_async(offset, std::span(block).first(512),
                     [&volume, offset](pairstore::Status status) {
                       if (!status) std::_Exit(1);
                       ++write_count;
                       start_write(volume, offset);
                     });
}
int main(int, char** arguments) {
  const auto cluster = pairstore::open_cluster(arguments[1]).value();
  const auto records = cluster->open_volume("records").value();
  const auto archive = cluster->open_volume("archive").value();
  for (int index = 0; index < 256; ++index) start_write(*records, index * 4096);
  std::cout << "started" << std::endl;
  std::cin.get();
  for (int index = 0; index < 1000; ++index) archive->write_async(index * 4096, block, [](auto) {});
  for (int second = 0; second < 30; ++second) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    std::cout << write_count.exchange(0) << ' ' << std::flush;
  }
  std::_Exit(0);
}
"""


def run_case(stack, directory):
    program = build_program(directory, SOURCE)
    cluster = enter_cluster(stack, directory)
    for name in ("records", "archive"):
        cluster.create_volume(name, controller="pair0-a")
    cluster.run("volume", "limit", "archive", "--iops", 20)
    host = register_host(cluster, "db1", "records", "archive")
    process = start_process(
        stack, [program, host.config_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    assert process.stdout.readline().strip() == "started"
    time.sleep(1)
    cluster.run_dev("pause", "pair0-a")
    if IS_CONTROL:
        time.sleep(3)
    rates = [int(word) for word in process.communicate("\n", timeout=60)[0].split()]
    cluster.run_dev("resume", "pair0-a", expected_status=None)
    assert len(rates) == 30, rates
    return max(rates[20:]) < 500, f"writes per second to `records`, which has no limit: {rates}"


run_scenario(run_case)

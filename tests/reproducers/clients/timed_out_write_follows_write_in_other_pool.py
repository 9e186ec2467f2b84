"""A write that failed with kTimeout is never applied after a write that starts later on the same
Cluster (docs/hosts.md, include/pairstore/client.h).

One Cluster has the volumes `data` and `log` open. The host's packets to the pool of `data` are lost
for about a second, so a write to `data` fails with kTimeout. The program then writes `log`, which
is acknowledged. A second client reads `data` at that time, and again after the path has returned.
--control creates both volumes in one pool, and heals the path before the write to `log`.
"""

import subprocess
import time

from harness.client_processes import (build_program, connect_nbd, describe_block, start_gateway,
                                      start_process)
from harness.hosts import register_host
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

GROUP_ID = 4001
SOURCE = r"""
#include <pairstore/client.h>

#include <iostream>
int main(int, char** arguments) {
  auto cluster =
      pairstore::open_cluster(arguments[1], {.request_timeout = std::chrono::milliseconds(500)})
          .value();
  auto data = cluster->open_volume("data").value();
  auto log = cluster->open_volume("log").value();
  for (std::string name, text; std::cin >> name >> text;) {
    text.resize(4096);
    const auto status = (name == "data" ? data : log)->write(0, std::as_bytes(std::span(text)));
    std::cout << (status                                                  ? "ok"
                  : status.error().code == pairstore::ErrorCode::kTimeout ? "kTimeout"
                                                                          : status.error().message)
              << std::endl;
  }
}
"""


def run_case(stack, directory):
    program = build_program(directory, SOURCE)
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("data", controller="pair0-a")
    cluster.create_volume("log", controller="pair0-a" if IS_CONTROL else "pair0-b")
    host = register_host(cluster, "db1", "data", "log")
    start_gateway(stack, cluster, "data", directory / "reader.sock", "--read-only")
    reader = connect_nbd(directory / "reader.sock", "data")
    writer = start_process(
        stack,
        [*make_group_prefix(GROUP_ID), program, host.config_path],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        bufsize=1,
    )

    def write_block(volume, text):
        writer.stdin.write(f"{volume} {text}\n")
        return writer.stdout.readline().strip()

    assert write_block("data", "INITIAL") == write_block("log", "INITIAL") == "ok"
    set_packet_filter(f"meta skgid {GROUP_ID} tcp dport 7600 drop")
    assert write_block("data", "TIMED_OUT") == "kTimeout"
    if IS_CONTROL:
        set_packet_filter()
    assert any(write_block("log", "LATER") == "ok" for _ in range(10))
    earlier_content = describe_block(reader.pread(BLOCK_SIZE, 0))
    set_packet_filter()
    time.sleep(3)
    later_content = describe_block(reader.pread(BLOCK_SIZE, 0))
    return (
        earlier_content != later_content,
        (
            f"`data` held {earlier_content} once the later write was acknowledged, and"
            f" {later_content} 3 s later"
        ),
    )


run_scenario(run_case)

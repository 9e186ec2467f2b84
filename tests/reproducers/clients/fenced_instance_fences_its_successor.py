"""With an instance_name, a new process fences an old one that still runs.

The old process has opened `data`. The new one, with the same instance_name, opens and writes `data`
and `log`, which is in another pool. The old process, which is fenced by now, then opens and writes
`log` for the first time, as a program does that was paused during its start or opens volumes on
demand.
--control creates both volumes in one pool.
"""

import subprocess

from harness.client_processes import build_program, start_process
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

SOURCE = r"""
#include <pairstore/client.h>

#include <iostream>
#include <map>
#include <vector>
int main(int, char** arguments) {
  const auto cluster =
      pairstore::open_cluster(arguments[1], {.instance_name = "pharmacy-db-1"}).value();
  std::map<std::string, pairstore::Result<std::unique_ptr<pairstore::Volume>>> volumes;
  for (std::string name; std::cin >> name;) {
    if (!volumes.contains(name)) volumes.emplace(name, cluster->open_volume(name));
    const auto& volume = volumes.at(name);
    const auto status = volume ? (*volume)->write(0, std::vector<std::byte>(4096))
                               : std::unexpected(volume.error());
    std::cout << (status ? "ok" : status.error().message) << std::endl;
  }
}
"""


def run_case(stack, directory):
    program = build_program(directory, SOURCE)
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("data", controller="pair0-a")
    cluster.create_volume("log", controller="pair0-a" if IS_CONTROL else "pair0-b")
    host = register_host(cluster, "db1", "data", "log")
    old, new = (
        start_process(
            stack,
            [program, host.config_path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        for _ in range(2)
    )

    def write_volume(process, name):
        process.stdin.write(f"{name}\n")
        return process.stdout.readline().strip()

    assert write_volume(old, "data") == "ok"
    assert write_volume(new, "data") == write_volume(new, "log") == "ok"
    assert write_volume(old, "data") != "ok"
    old_result = write_volume(old, "log")
    new_result = write_volume(new, "log")
    return (
        old_result == "ok" or new_result != "ok",
        (
            f"writes to `log`: the fenced process gets '{old_result}', its successor gets"
            f" '{new_result}'"
        ),
    )


run_scenario(run_case)

"""No write of a dead library process applies after another process's writable open_volume().

A program has a request_timeout of 300 ms, and its connections lose their packets. Its write of O
fails with kTimeout, and it repeats the write. It is killed, and its successor on the same machine
opens the volume and writes N. The kernel then retransmits the dead process's data, and the block
holds O. The resume_writes command that the library sends after a timeout has ended the suspension.
--control gives the first write no timeout, and also sends the second.
"""

import contextlib
import re
import subprocess

from harness.client_processes import HOST_PORTS, build_program, start_process
from harness.hosts import register_host
from harness.packet_filter import set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.waiting import wait_until

SOURCE = r"""
#include <pairstore/client.h>
#include <future>
#include <iostream>
#include <vector>
int main(int, char** arguments) {
  using namespace std::chrono_literals;
  pairstore::ClientOptions options;
  if (arguments[2] == std::string("timeout")) options.request_timeout = 300ms;
  const auto cluster = pairstore::open_cluster(arguments[1], options).value();
  const auto volume = cluster->open_volume("records").value();
  for (std::string command; std::cin >> command;) {
    std::vector<std::byte> block(4096, std::byte(command[0]));
    if (command == "read") {
      std::cout << (volume->read(0, block) ? char(block[0]) : '!') << std::endl;
    } else if (command == "O") {
      std::promise<void> completion;
      volume->write_async(0, block, [&](pairstore::Status) { completion.set_value(); });
      completion.get_future().wait_for(600ms);
      volume->write_async(0, block, [](pairstore::Status) {});
      std::cout << "submitted" << std::endl;
      std::cin >> command;
    } else {
      std::cout << (volume->write(0, block) ? "ok" : "failed") << std::endl;
    }
  }
}
"""
OWNER_PORT = HOST_PORTS["pair0-a"][0]


def execute_command(process, command):
    process.stdin.write(f"{command}\n")
    return process.stdout.readline().strip()


def list_sockets(expression):
    return subprocess.check_output(["ss", "-Htnp", expression], text=True).splitlines()


def get_unacknowledged_bytes(port):
    return sum(int(line.split()[2]) for line in list_sockets(f"sport = :{port}"))


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = register_host(cluster, "db1", "records")
    program = build_program(directory, SOURCE)

    def start_program(mode):
        return start_process(stack, [program, host.config_path, mode], stdin=subprocess.PIPE,
                             stdout=subprocess.PIPE, text=True, bufsize=1)

    predecessor = start_program("default" if IS_CONTROL else "timeout")
    assert execute_command(predecessor, "1") == "ok"
    [port] = [re.search(r":(\d+)", line)[1] for line in list_sockets(f"dport = :{OWNER_PORT}")
              if f"pid={predecessor.pid}," in line]
    set_packet_filter(f"tcp sport {port} tcp dport {OWNER_PORT} drop")
    assert execute_command(predecessor, "O") == "submitted"
    with contextlib.suppress(TimeoutError):  # A correct library does not send the second write.
        wait_until(lambda: get_unacknowledged_bytes(port) > 2 * 4096, "both writes are sent", 1)
    predecessor.kill()
    predecessor.wait()

    successor = start_program("default")
    assert execute_command(successor, "N") == "ok"
    assert execute_command(successor, "read") == "N"
    set_packet_filter()
    wait_until(lambda: not list_sockets(f"sport = :{OWNER_PORT} and dport = :{port}"),
               "the owner has closed the dead process's connection", 90)
    value = execute_command(successor, "read")
    assert value in ("N", "O"), f"the read returned {value!r}"
    return value == "O", f"after the successor's acknowledged write of N, the block holds {value}"


run_scenario(run_case)

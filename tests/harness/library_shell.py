"""A program of libpairstore that executes one command for each line of its standard input."""

import contextlib
import select
import subprocess
from pathlib import Path
from typing import Any

from harness.client_processes import build_program, start_process
from harness.cluster import Cluster

SOURCE = r"""
#include <pairstore/client.h>

#include <atomic>
#include <cstring>
#include <deque>
#include <iostream>
#include <map>
#include <sstream>
#include <thread>
#include <vector>

using namespace pairstore;

std::string format_status(const Status& status) {
  if (status) return "ok";
  return "error " + std::to_string(int(status.error().code)) + ": " + status.error().message;
}

std::vector<std::byte> make_buffer(const std::string& text, size_t length) {
  std::vector<std::byte> buffer(length);
  std::memcpy(buffer.data(), text.data(), text.size());
  return buffer;
}

int main(int, char** arguments) {
  ClientOptions options;
  if (const int milliseconds = std::stoi(arguments[2])) {
    options.request_timeout = std::chrono::milliseconds(milliseconds);
  }
  options.instance_name = arguments[3];
  auto cluster = open_cluster(arguments[1], options).value();
  std::map<std::string, std::unique_ptr<Volume>> volumes;
  std::deque<std::vector<std::byte>> buffers;
  std::atomic<int> success_count = 0, failure_count = 0;
  for (std::string line; std::getline(std::cin, line);) {
    std::istringstream words(line);
    std::string command, name, argument;
    size_t offset = 0, length = 4096;
    words >> command >> name >> argument >> offset >> length;
    std::string reply = "ok";
    if (command == "open") {
      auto volume = cluster->open_volume(name, argument == "read-only" ? AttachMode::kReadOnly
                                               : argument == "forced"  ? AttachMode::kForced
                                                                       : AttachMode::kDefault);
      if (volume) volumes[name] = std::move(*volume);
      else reply = format_status(std::unexpected(volume.error()));
    } else if (command == "close") {
      volumes.erase(name);
    } else if (command == "write") {
      reply = format_status(volumes.at(name)->write(offset, make_buffer(argument, length)));
    } else if (command == "read") {
      auto buffer = make_buffer("", length);
      const Status status = volumes.at(name)->read(offset, buffer);
      reply = status ? "ok " + std::string(reinterpret_cast<char*>(buffer.data()))
                     : format_status(status);
    } else if (command == "write_async") {
      volumes.at(name)->write_async(offset, buffers.emplace_back(make_buffer(argument, length)),
                                    [&](Status status) {
                                      ++(status ? success_count : failure_count);
                                    });
    } else if (command == "sleep") {
      std::this_thread::sleep_for(std::chrono::microseconds(std::stoi(name)));
    } else if (command == "destroy") {
      volumes.clear();
      cluster.reset();
    } else if (command == "count_callbacks") {
      reply = std::to_string(success_count) + " " + std::to_string(failure_count);
    }
    std::cout << reply << std::endl;
  }
}
"""


class LibraryShell:
    """A running process with one Cluster, and any number of volumes."""

    def __init__(self, stack: contextlib.ExitStack, directory: Path, view: Cluster,
                 request_timeout_milliseconds: int = 0, instance_name: str = "") -> None:
        program_path = directory / "program"
        if not program_path.exists():
            build_program(directory, SOURCE)
        command = [*view.command_prefix, program_path, view.config_path,
                   request_timeout_milliseconds, instance_name]
        self.process: Any = start_process(stack, command, stdin=subprocess.PIPE,
                                          stdout=subprocess.PIPE, text=True)

    def send_command(self, line: str) -> None:
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()

    def read_reply(self, timeout: float = 40) -> str:
        if not select.select([self.process.stdout], [], [], timeout)[0]:
            return f"no reply within {timeout} s"
        return self.process.stdout.readline().strip() or f"exited with {self.process.wait()}"

    def run_command(self, line: str, timeout: float = 40) -> str:
        """Return the reply, which starts with 'ok' after a success."""
        self.send_command(line)
        reply = self.read_reply(timeout)
        print(f"library: {line} -> {reply}")
        return reply

    def require_success(self, line: str) -> str:
        reply = self.run_command(line)
        assert reply.startswith("ok"), f"'{line}' failed: {reply}"
        return reply

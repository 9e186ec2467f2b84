"""A program may exit with an open Cluster, and each request completes exactly once.

A program links OpenSSL and loads a plug-in that links libpairstore. A worker thread writes through
the plug-in. The program returns from main(), and the destructor of a global object joins the
worker. The library's exit handler has stopped the event loop without completing the pending write,
so the worker blocks for ever and the process never exits.
--control joins the worker before main() returns.
"""

import subprocess

from harness.client_processes import start_process
from harness.cluster import BINARY
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

EXIT_TIMEOUT_SECONDS = 15
RUN_COUNT = 5
PLUGIN_SOURCE = r"""
#include <pairstore/client.h>
#include <vector>
extern "C" bool write_block(const char* host_file) {
  static auto* cluster = pairstore::open_cluster(host_file).value().release();
  static auto* volume = cluster->open_volume("records").value().release();
  return volume->write(0, std::vector<std::byte>(4096)).has_value();
}
"""
PROGRAM_SOURCE = r"""
#include <dlfcn.h>
#include <openssl/ssl.h>
#include <unistd.h>
#include <atomic>
#include <thread>
std::atomic<int> write_count;
std::jthread worker;
int main(int, char** arguments) {
  OPENSSL_init_ssl(0, nullptr);
  const auto write_block = reinterpret_cast<bool (*)(const char*)>(
      dlsym(dlopen(arguments[1], RTLD_NOW), "write_block"));
  if (!write_block(arguments[2])) return 1;
  worker = std::jthread([=](std::stop_token token) {
    while (!token.stop_requested() && write_block(arguments[2])) ++write_count;
  });
  while (write_count < 10) usleep(10000);
  if (arguments[3][0] == '1') worker = {};
  return write(1, "exiting\n", 8) != 8;
}
"""


def compile_source(source, output_path, *options):
    subprocess.run(["g++", "-std=c++23", "-Iinclude", "-x", "c++", "-", "-o", output_path,
                    *options], input=source, text=True, check=True)
    return output_path


def run_case(stack, directory):
    plugin = compile_source(PLUGIN_SOURCE, directory / "plugin.so", "-shared", "-fPIC",
                            f"-L{BINARY.parent}", "-lpairstore", f"-Wl,-rpath,{BINARY.parent}")
    program = compile_source(PROGRAM_SOURCE, directory / "program", "-lssl", "-lcrypto")
    cluster = enter_cluster(stack, directory)
    host = register_host(cluster, "db1", cluster.create_volume("records"))
    for run_index in range(RUN_COUNT):
        process = start_process(stack, [program, plugin, host.config_path, int(IS_CONTROL)],
                                stdout=subprocess.PIPE)
        assert process.stdout.readline() == b"exiting\n"
        try:
            status = process.wait(EXIT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            return True, f"run {run_index} has not exited {EXIT_TIMEOUT_SECONDS} s after main()"
        if status != 0:
            return True, f"run {run_index} exited with status {status}"
    return False, f"{RUN_COUNT} runs exited with status 0"


run_scenario(run_case)

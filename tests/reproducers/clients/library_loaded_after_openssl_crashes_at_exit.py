"""The library does not crash its program.

A program initializes OpenSSL, and then loads a plug-in that links libpairstore. The plug-in writes
one block and keeps its Cluster, and the program returns from main(). The cluster uses TLS, and the
partner of the pool's owner is down. OpenSSL's exit handler runs while the library reconnects.
An exit handler of the program then takes 0.5 s, which makes the crash frequent.
--control loads the plug-in before it initializes OpenSSL.
"""

import subprocess
import time

from harness.cluster import BINARY
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

OBSERVATION_SECONDS = 20
PLUGIN_SOURCE = r"""
#include <pairstore/client.h>
#include <vector>
extern "C" int write_block(const char* host_file) {
  auto* cluster = pairstore::open_cluster(host_file).value().release();
  auto* volume = cluster->open_volume("records").value().release();
  return !volume->write(0, std::vector<std::byte>(4096));
}
"""
PROGRAM_SOURCE = r"""
#include <dlfcn.h>
#include <openssl/ssl.h>
#include <unistd.h>
#include <cstdlib>
int main(int, char** arguments) {
  std::atexit([] { usleep(500000); });  // Runs after OpenSSL's exit handler.
  if (arguments[3][0] == '1') OPENSSL_init_ssl(0, nullptr);
  void* plugin = dlopen(arguments[1], RTLD_NOW);
  if (!plugin) return 1;
  OPENSSL_init_ssl(0, nullptr);
  return reinterpret_cast<int (*)(const char*)>(dlsym(plugin, "write_block"))(arguments[2]);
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
    cluster = enter_cluster(stack, directory, settings={"tls.mode": "always"})
    host = register_host(cluster, "db1", cluster.create_volume("records"))
    cluster.run_dev("kill", "pair0-b")
    command = [program, plugin, host.config_path, str(int(not IS_CONTROL))]
    deadline = time.monotonic() + OBSERVATION_SECONDS
    run_count = status = 0
    while status == 0 and time.monotonic() < deadline:
        status = subprocess.run(command, timeout=60).returncode
        run_count += 1
    assert status <= 0, f"the program exited with {status}"
    return status < 0, f"run {run_count} of the program ended with status {status}"


run_scenario(run_case)

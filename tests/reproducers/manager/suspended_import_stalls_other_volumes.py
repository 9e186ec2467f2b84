"""Host I/O needs no manager.

`data` moves to the pool of `other`, and the manager stops after the cutover. The destination's
pair link and then its owner fail, which suspends `data`. A library client has both volumes open.
One write to `data` waits in the pool and holds the session's sequence window, so `other`, which
never moved, stalls too.

--control sends no write to `data` after the failure.
--restart restarts both controllers of the destination instead.
"""

import select
import subprocess
import sys
import tomllib

from harness.cluster import BINARY
from harness.gateway import Gateway
from harness.journal_loss import stop_controllers
from harness.moves import limit_checkpoints, overwrite_volume, start_move_and_wait_for_commit
from harness.reproducer import IS_CONTROL, run_script, start_cluster

TIMEOUT_SECONDS = 16
BATCH_SIZE = 128
BATCH_COUNT = 160
CLIENT_SOURCE = r"""
#include <pairstore/client.h>
#include <array>
#include <cstdlib>
#include <iostream>
#include <semaphore>
int main(int, char** argv) {
  const auto cluster = pairstore::open_cluster(argv[1]);
  if (!cluster) return 2;
  const auto data = (*cluster)->open_volume("data"), other = (*cluster)->open_volume("other");
  if (!data || !other) return 2;
  static const std::array<std::byte, 512> sector{};
  static std::counting_semaphore<> completions(0);
  std::cout << "ready" << std::endl;
  for (std::string line; std::getline(std::cin, line);) {
    if (line == "data") (*data)->write_async(0, sector, [](const pairstore::Status&) {});
    const int write_count = std::atoi(line.c_str());
    for (int index = 0; index < write_count; ++index) {
      (*other)->write_async(512 * index, sector, [](const pairstore::Status& status) {
        if (!status) std::_Exit(2);
        completions.release();
      });
    }
    for (int index = 0; index < write_count; ++index) completions.acquire();
    std::cout << "done" << std::endl;
  }
}
"""


def build_client(cluster):
    path, library_directory = cluster.directory / "client", BINARY.parent
    subprocess.run(["g++", "-std=c++23", "-Iinclude", "-xc++", "-", "-o", path,
                    f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lpairstore"],
                   input=CLIENT_SOURCE, text=True, check=True)
    return path


def send_line(client, line):
    """Return False if the client does not finish the line within TIMEOUT_SECONDS."""
    client.stdin.write(f"{line}\n".encode())
    if not select.select([client.stdout], [], [], TIMEOUT_SECONDS)[0]:
        return False
    assert client.stdout.readline() == b"done\n", "the client has exited"
    return True


def cut_pair_link(cluster):
    pair = tomllib.loads(cluster.config_path.read_text())["pairs"][1]
    rules = ["add table inet faults",
             "add chain inet faults output { type filter hook output priority 0; }"]
    for controller in pair["controllers"]:
        port = controller["link_address"].rsplit(":", 1)[1]
        rules += [f"add rule inet faults output tcp {key} {port} drop"
                  for key in ("dport", "sport")]
    subprocess.run(["/usr/sbin/nft", "-f", "-"], input="\n".join(rules), text=True, check=True)


def fail_destination(cluster, client):
    if "--restart" in sys.argv:
        stop_controllers(cluster, "pair1")
        cluster.run_dev("start", "pair1-a", "pair1-b")
    else:
        cut_pair_link(cluster)
        assert send_line(client, 1)
        cluster.wait_for_pools("pair1-a", mirror_state="stale")
        cluster.run_dev("kill", "pair1-a")
    assert send_line(client, 1), "the destination does not return"


def run_case():
    with start_cluster(pair_count=2) as cluster:
        command = [build_client(cluster), cluster.config_path]
        cluster.create_volume("data", "1M")
        cluster.create_volume("other", "1M", "pair1-a")
        overwrite_volume(cluster, {})
        start_move_and_wait_for_commit(cluster, "pair0")
        with Gateway(cluster, ["data"]) as gateway:
            gateway.connect("data").pwrite(bytes(512), 0)
        client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        try:
            assert client.stdout.readline() == b"ready\n", "the client cannot open the volumes"
            cluster.run_dev("kill", "manager")
            limit_checkpoints(cluster, "pair0", "0")
            fail_destination(cluster, client)
            assert IS_CONTROL or send_line(client, "data")
            for index in range(BATCH_COUNT):
                if not send_line(client, BATCH_SIZE):
                    return True, (f"after {index * BATCH_SIZE} writes, `other` has no reply for "
                                  f"{TIMEOUT_SECONDS} s")
            return False, f"`other` has completed {BATCH_COUNT * BATCH_SIZE} writes"
        finally:
            client.kill()
            client.wait()


run_script(run_case)

"""A takeover fails no write, and at a host's limit of 256 sessions a new one replaces the host's
longest-silent session.

A gateway writes continuously. Short jobs of the same host open another volume through the library
with an instance_name and exit in order. Each leaves its session behind for an hour, so the host is
at its limit. The jobs keep running while the owner crashes, up to 30 times.
--control runs the jobs without an instance_name, so that they leave no session.
"""

import subprocess
import threading
import time

import nbd

from harness.client_processes import build_program, connect_nbd, make_block, start_gateway
from harness.cluster import CONTROLLERS
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE
from harness.waiting import wait_until

JOB_THREAD_COUNT = 4
TAKEOVER_COUNT = 30
SOURCE = r"""
#include <pairstore/client.h>

#include <vector>
int main(int, char** arguments) {
  const auto cluster =
      pairstore::open_cluster(arguments[1], {.instance_name = arguments[2]}).value();
  const auto volume = cluster->open_volume("reports", pairstore::AttachMode::kReadOnly);
  std::vector<std::byte> block(4096);
  return volume && (*volume)->read(0, block) ? 0 : 1;
}
"""


def run_case(stack, directory):
    program = build_program(directory, SOURCE)
    cluster = enter_cluster(stack, directory, settings={"giveback.automatic": "false"})
    for name in ("records", "reports"):
        cluster.create_volume(name, controller="pair0-a")
    host = register_host(cluster, "db1", "records", "reports")
    start_gateway(stack, host, "records", directory / "nbd.sock")
    client = connect_nbd(directory / "nbd.sock", "records")
    is_stopped = threading.Event()
    errors = []
    job_statuses = []

    def write_records():
        try:
            while not is_stopped.is_set():
                client.pwrite(make_block("record"), BLOCK_SIZE)
        except nbd.Error as error:
            errors.append(error)

    def run_jobs(index):
        while not is_stopped.is_set():
            name = "" if IS_CONTROL else f"job{index}"
            job_statuses.append(
                subprocess.run([program, host.config_path, name], timeout=60).returncode
            )

    threads = [
        threading.Thread(target=write_records),
        *(threading.Thread(target=run_jobs, args=[index]) for index in range(JOB_THREAD_COUNT)),
    ]
    for thread in threads:
        thread.start()
        stack.callback(thread.join)
    stack.callback(is_stopped.set)
    wait_until(lambda: len(job_statuses) > 400, "400 jobs have run", 60)
    assert not errors, errors
    for index in range(TAKEOVER_COUNT):
        cluster.run_dev("kill", CONTROLLERS[index % 2])
        time.sleep(0.5)
        cluster.run_dev("start", CONTROLLERS[index % 2])
        cluster.wait_for_pools(mirror_state="in_sync", takeover_possible=True)
        time.sleep(0.5)
        if errors:
            return True, f"takeover {index + 1} displaced the gateway's active session: {errors[0]}"
    return False, f"no write failed in {TAKEOVER_COUNT} takeovers with {len(job_statuses)} jobs"


run_scenario(run_case)

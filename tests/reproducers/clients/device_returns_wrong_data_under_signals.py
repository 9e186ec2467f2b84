"""A read of `attach --device` returns the latest acknowledged write, on Linux 6.12 too.

There is no fault. In a guest with Debian's Linux 6.12, twelve processes write and verify their own
ranges of /dev/nbd0 with O_DIRECT. Each has an interval timer with an empty SA_RESTART handler, as
databases and language runtimes do. Each round starts with a newly loaded driver.
Two of three rounds then select mq-deadline, as udev may, and one of those restarts the gateway.
--no-scheduler keeps the timers, and sets queue/scheduler to `none`.
--control leaves the timers out.
"""

import collections
import re
import subprocess
import sys
import time

from client_support import IS_CONTROL, register_host, run_scenario, start_cluster

from databases.guest_host import GuestProcess, make_attach_command, start_guest
from harness.guest_kernel import LINUX_6_12, GuestKernel

PROCESS_COUNT = 12
ROUND_SECONDS = 8
TIMEOUT_SECONDS = 90
TIMER_MICROSECONDS = 0 if IS_CONTROL else 20000
SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <unistd.h>
enum { kBlockSize = 4096, kWords = kBlockSize / 8, kBlockCount = 128 };
static void handle_alarm(int number) { (void)number; }
int main(int count, char** arguments) {
  const int index = atoi(arguments[1]), interval = atoi(arguments[2]);
  const off_t base = (off_t)index * kBlockCount * kBlockSize;
  const int device = open("/dev/nbd0", O_RDWR | O_DIRECT);
  uint64_t* buffer = aligned_alloc(kBlockSize, kBlockCount * kBlockSize);
  static uint64_t expected[kBlockCount];
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_alarm, .sa_flags = SA_RESTART}, 0);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, interval}, {0, interval}}, 0);
  srand(getpid());
  for (uint64_t version = (uint64_t)getpid() << 32; access("/run/stop", F_OK) != 0;) {
    const int is_write = rand() % 3 == 0;
    const size_t length = is_write ? 64 + rand() % 64 : 1 + rand() % 8,
                 first = rand() % (kBlockCount - length);
    const ssize_t size = length * kBlockSize;
    for (size_t block = 0; is_write && block < length; ++block) {
      buffer[block * kWords] = expected[first + block] = ++version;
    }
    if ((is_write ? pwrite(device, buffer, size, base + first * kBlockSize)
                  : pread(device, buffer, size, base + first * kBlockSize)) != size) {
      return printf("FAILED: a %s failed: %m\n", is_write ? "write" : "read");
    }
    for (size_t block = 0; block < length; ++block) {
      if (expected[first + block] == 0 || buffer[block * kWords] == expected[first + block])
        continue;
      return printf("FAILED: a read of block %zu succeeded with %#lx, expected %#lx\n",
                    index * kBlockCount + first + block, buffer[block * kWords],
                    expected[first + block]);
    }
  }
}
"""


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.create_volume("records")
    command = make_attach_command(
        register_host(cluster, "db1", "records"), "records --device /dev/nbd0"
    )
    program = cluster.directory / "verifier"
    subprocess.run(
        ["gcc", "-O2", "-static", "-x", "c", "-", "-o", program],
        input=SOURCE,
        text=True,
        check=True,
    )
    guest = stack.enter_context(start_guest(cluster, directory / "guest", LINUX_6_12))
    deadline = time.monotonic() + TIMEOUT_SECONDS
    round_count = 0
    failures = []
    while not failures and time.monotonic() < deadline:
        round_count += 1
        guest.run("modprobe nbd nbds_max=1")
        gateway = GuestProcess(guest, "gateway", command)
        gateway.wait_for_output("serving records on /dev/nbd0")
        if round_count % 3 != 0:
            guest.run("echo mq-deadline >/sys/block/nbd0/queue/scheduler")
        if round_count % 3 == 2:
            gateway.send_signal("KILL")
            gateway.wait_for_exit(137)
            gateway = GuestProcess(guest, "gateway", command)
            gateway.wait_for_output("which was still attached")
        if "--no-scheduler" in sys.argv:
            guest.run("echo none >/sys/block/nbd0/queue/scheduler")
        output = guest.run(
            f"""rm -f /run/stop
            for index in $(seq {PROCESS_COUNT}); do {program} $index {TIMER_MICROSECONDS} & done
            sleep {ROUND_SECONDS}; touch /run/stop; wait"""
        )
        failures = [line for line in output.splitlines() if "FAILED" in line]
        gateway.send_signal("TERM")
        gateway.wait_for_exit()
        guest.run("until rmmod nbd; do sleep 0.2; done")
    messages = re.findall(
        r"Double reply|Unexpected reply|Suspicious reply|Wrong magic|reconnected socket",
        guest.read_console(),
    )
    print("kernel messages:", dict(collections.Counter(messages)))
    failures += sorted(set(messages) & {"Double reply", "Unexpected reply", "Wrong magic"})
    return (
        bool(failures),
        f"round {round_count}: {failures or 'every read returned the latest write'}",
    )


try:
    GuestKernel(LINUX_6_12)  # Downloads the package once, which the private network cannot.
except Exception as error:
    print(f"SET-UP FAILED: {error}")
    sys.exit(2)
run_scenario(run_case)

"""Processes in a Linux 6.12 guest that verify /dev/nbd0 while they receive timer signals."""

import collections
import re
import subprocess
from pathlib import Path

from harness.guest import Guest
from harness.reproducer import IS_CONTROL

PROCESS_COUNT = 12
ROUND_SECONDS = 8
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


def build_verifier(directory: Path) -> Path:
    program = directory / "verifier"
    subprocess.run(["gcc", "-O2", "-static", "-x", "c", "-", "-o", program], input=SOURCE,
                   text=True, check=True)
    return program


def run_verifiers(guest: Guest, program: Path) -> list[str]:
    """Return the failures of one round."""
    output = guest.run(
        f"""rm -f /run/stop
        for index in $(seq {PROCESS_COUNT}); do {program} $index {TIMER_MICROSECONDS} & done
        sleep {ROUND_SECONDS}; touch /run/stop; wait"""
    )
    return [line for line in output.splitlines() if "FAILED" in line]


def list_driver_failures(guest: Guest) -> list[str]:
    messages = re.findall(
        r"Double reply|Unexpected reply|Suspicious reply|Wrong magic|reconnected socket",
        guest.read_console(),
    )
    print("kernel messages:", dict(collections.Counter(messages)))
    return sorted(set(messages) & {"Double reply", "Unexpected reply", "Wrong magic"})

"""The pauses of a write loop in a guest."""

import time

from harness.guest import Guest


def start_write_loop(guest: Guest, device: str) -> None:
    """Write device ten times a second, and record the guest's uptime after each write."""
    guest.run(
        f"""(while dd if=/dev/zero of={device} bs=4k count=1 oflag=direct 2>/run/dd.log; do
                     cut -d ' ' -f 1 /proc/uptime; sleep 0.1
                   done; touch /run/write-failed) >/run/times &"""
    )


def measure_longest_pause(guest: Guest, timeout_seconds: float) -> float:
    """Wait for two further writes, and return the longest pause. A failed write is infinite."""

    def read_times() -> list[float]:
        return [
            float(word)
            for word in guest.run("cat /run/times; cut -d ' ' -f 1 /proc/uptime").split()
        ]

    expected_count = len(read_times()) + 2
    deadline = time.monotonic() + timeout_seconds
    while len(times := read_times()) < expected_count and time.monotonic() < deadline:
        if message := guest.run("[ ! -e /run/write-failed ] || cat /run/dd.log"):
            print(message, end="")
            return float("inf")
        time.sleep(0.5)
    return max(end - start for start, end in zip(times, times[1:]))

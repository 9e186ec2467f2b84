"""The CPU time of a pair's threads, by role and thread name."""

import collections
import contextlib
import time
from pathlib import Path
from typing import Callable

from harness.cluster import SHELVES


def read_thread_times(process_ids: dict[str, int]) -> dict[int, tuple[str, float]]:
    """Return the name and the CPU seconds of each thread of the nodes, by thread ID."""
    threads = {}
    for node, process_id in process_ids.items():
        role = "shelf" if node in SHELVES else node.removeprefix("pair0-")
        for task in Path(f"/proc/{process_id}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has exited.
                name = (task / "comm").read_text().strip().rstrip("0123456789-")
                nanoseconds = int((task / "schedstat").read_text().split()[0])
                threads[int(task.name)] = (f"{role}/{name}", nanoseconds / 1e9)
    return threads


def start_thread_meter(process_ids: dict[str, int]) -> Callable[[], dict[str, list[float]]]:
    """Return a function that gives the mean cores of each running thread since this call.

    Threads whose names differ only in a trailing number share a key. Polling counts as CPU time.
    """
    start_time, initial_threads = time.monotonic(), read_thread_times(process_ids)

    def get_thread_cores() -> dict[str, list[float]]:
        elapsed_seconds = time.monotonic() - start_time
        cores = collections.defaultdict(list)
        for thread_id, (name, seconds) in read_thread_times(process_ids).items():
            _, initial_seconds = initial_threads.get(thread_id, (name, 0))
            cores[name].append((seconds - initial_seconds) / elapsed_seconds)
        return cores

    return get_thread_cores

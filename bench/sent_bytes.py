"""The bytes that a pair's nodes send per byte that hosts write."""

import collections
import re
import subprocess
import time

from aged_pair import AgedTestbed
from deployed_scenarios import PEAK_LOAD, PEAK_WRITES_PER_SECOND
from harness.cluster import CONTROLLERS, SHELVES
from testbed import Figures
from write_amplification import RAMP_UP_SECONDS, read_counter

WRITE_LOAD = PEAK_LOAD | {"rate": PEAK_WRITES_PER_SECOND, "read_fraction": 0}


def read_sent_bytes() -> collections.Counter[int]:
    """Return the acknowledged bytes of the open TCP connections, by process ID."""
    output = subprocess.check_output(["ss", "--tcp", "--info", "--processes", "--oneline",
                                      "--numeric"], text=True)
    sent_bytes: collections.Counter[int] = collections.Counter()
    for process_id, byte_count in re.findall(r"pid=(\d+),.* bytes_acked:(\d+)", output):
        sent_bytes[int(process_id)] += int(byte_count)
    return sent_bytes


def measure_sent_bytes(testbed: AgedTestbed) -> Figures:
    """The load has no reads, whose replies would count."""
    load = testbed.start_load(**WRITE_LOAD)
    time.sleep(RAMP_UP_SECONDS)
    initial_bytes, initial_host_bytes = read_sent_bytes(), read_counter(testbed, "host")
    time.sleep(testbed.duration_seconds)
    sent_bytes = read_sent_bytes() - initial_bytes
    host_bytes = read_counter(testbed, "host") - initial_host_bytes
    figures = {f"sent by {name} per host byte": sum(
        sent_bytes[testbed.cluster.get_process_id(node)]
        for node in testbed.running_nodes.intersection(nodes)) / host_bytes
        for name, nodes in (("controllers", CONTROLLERS), ("shelves", SHELVES))}
    return figures | {"writes/s": load.stop()["write"]["per_second"]}

"""Saturating loads on one volume of an aged pool, and on one volume of each controller."""

import subprocess
from typing import Callable

from aged_pair import AgedTestbed, get_host_nqn
from deployed_scenarios import get_cpu_figures
from harness.bench_process import format_flags
from harness.cluster import CONTROLLERS
from harness.nvme_initiator import get_namespace_id, wait_for_path
from testbed import Figures, run_load_phase

SMALL_BLOCK_SIZE = 4096
CONNECTIONS_PER_VOLUME = 16
QUEUE_DEPTH = 64


def get_rate_figures(operation: str, requests_per_second: float, server_cores: float) -> Figures:
    return {f"{operation}s/s": requests_per_second,
            f"server CPU per million {operation}s (s)": 1e6 * server_cores / requests_per_second}


def make_native_scenario(operation: str, volume_count: int = 1, block_size: int = SMALL_BLOCK_SIZE,
                         queue_depth: int = QUEUE_DEPTH) -> Callable[[AgedTestbed], Figures]:
    """operation is "read" or "write". The second volume is on the other controller."""

    def measure_saturation(testbed: AgedTestbed) -> Figures:
        report = testbed.measure_load(
            *testbed.pair.volumes[:volume_count], hosts=CONNECTIONS_PER_VOLUME * volume_count,
            queue_depth=queue_depth, block_size=block_size, skewed=True,
            read_fraction=int(operation == "read"))
        return (get_rate_figures(operation, report[operation]["per_second"], report["server_cores"])
                | get_cpu_figures(report))

    return measure_saturation


def start_nvme_queues(testbed: AgedTestbed, volume: str, controller: str, queue_count: int,
                      request_size: int, **options: object) -> list[subprocess.Popen[bytes]]:
    """Connect the volume's host. Each of its queues gets a process and a part of the volume."""
    cluster = testbed.cluster
    program = testbed.pair.load_cluster.binary.with_name("nvme_queue_load")
    assert program.exists(), f"{program} is missing; run `ninja -C build nvme_queue_load`"
    pool_name = cluster.run_json("volume", "show", volume)["pool"]
    [subsystem] = [subsystem for subsystem in cluster.run_json("nvme", "list")["subsystems"]
                   if subsystem["pool"] == pool_name]
    path = wait_for_path(subsystem["addresses"][CONTROLLERS.index(controller)], subsystem["nqn"],
                         get_host_nqn(volume), queue_count=queue_count)
    testbed.cleanup.callback(path.disconnect)
    flags = format_flags({
        "namespace_id": get_namespace_id(cluster, volume), "depth": QUEUE_DEPTH,
        "region_blocks": testbed.pair.volume_size_bytes // request_size // len(path.io_queues),
        "request_size": request_size, "seconds": testbed.duration_seconds, **options})
    return [
        testbed.cleanup.enter_context(subprocess.Popen(
            [program, *flags, f"--socket={queue.socket.fileno()}", f"--region-index={index}"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0,
            pass_fds=[queue.socket.fileno()]))
        for index, queue in enumerate(path.io_queues)]


def measure_nvme_saturation(testbed: AgedTestbed) -> Figures:
    """One host writes and then reads."""
    processes = start_nvme_queues(testbed, testbed.pair.volumes[0], "pair0-a",
                                  CONNECTIONS_PER_VOLUME, SMALL_BLOCK_SIZE)
    run_load_phase(processes)  # Fills the volume, so that every read is verified.
    figures: Figures = {}
    for operation in ("write", "read"):
        get_server_cores = testbed.start_server_cpu_meter()
        figures |= get_rate_figures(operation, run_load_phase(processes), get_server_cores())
    return figures

"""The loads and faults of a measurement on several machines."""

import contextlib
import dataclasses
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, Optional

from harness.bench_process import BenchProcess
from harness.cluster import JsonObject
from harness.waiting import poll_until
from scale_out_machine import Machine, sleep_until

TIMELINE_INTERVAL_SECONDS = 0.5
# A controller that counts as slow gets no resync and no giveback, so the run continues after this.
RECOVERY_TIMEOUT_SECONDS = 30
SLOWDOWN_FACTOR = 5
THROTTLE_PERIOD_SECONDS = 0.1

# Starts a fault on the machine of a controller, and ends it at the given time.
Fault = Callable[[Machine, float], None]


def give_back(machine: Machine, controller: str) -> bool:
    return machine.cluster.run("giveback", controller, expected_status=None).returncode == 0


def kill_controller(machine: Machine, end_time: float) -> None:
    machine.cluster.run_dev("kill", machine.name)
    sleep_until(end_time)
    machine.cluster.run_dev("start", machine.name)
    poll_until(lambda: give_back(machine, machine.name), RECOVERY_TIMEOUT_SECONDS, interval=0.2)


def throttle_cpu(machine: Machine, end_time: float) -> None:
    process_id = machine.cluster.get_process_id(machine.name)
    while time.time() < end_time:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(THROTTLE_PERIOD_SECONDS * (1 - 1 / SLOWDOWN_FACTOR))
        os.kill(process_id, signal.SIGCONT)
        time.sleep(THROTTLE_PERIOD_SECONDS / SLOWDOWN_FACTOR)


def throttle_link(machine: Machine, end_time: float) -> None:
    initial_bytes = machine.read_counters()["sent_bytes"]
    time.sleep(1)
    rate = (machine.read_counters()["sent_bytes"] - initial_bytes) / SLOWDOWN_FACTOR
    device = ["dev", machine.plan["interface"], "root"]
    subprocess.check_call(["tc", "qdisc", "add", *device, "tbf", "rate", f"{rate:.0f}bps",
                           "burst", "256k", "latency", "20ms"])
    try:
        sleep_until(end_time)
    finally:
        subprocess.check_call(["tc", "qdisc", "delete", *device])


@dataclasses.dataclass(frozen=True)
class Scenario:
    """The times are in seconds from the moment at which all loads run."""

    options: JsonObject  # Of `pairstore bench` on one pool.
    duration: float
    fault: Optional[Fault] = None
    fault_start: float = 0
    fault_end: float = 0
    pair_stride: int = 1  # The first controller of every such pair has the fault.


SATURATING_LOAD = {"block_size": "8K"}
PEAK_LOAD = {"block_size": "8K", "rate": 6000, "read_fraction": 0.5, "burst_factor": 2}
SCENARIOS = {
    "saturated": Scenario(SATURATING_LOAD, 20),
    "survivor": Scenario(SATURATING_LOAD, 35, kill_controller, 5, 25),
    "slow-cpu": Scenario(SATURATING_LOAD, 25, throttle_cpu, 5, 25),
    "slow-link": Scenario(SATURATING_LOAD, 25, throttle_link, 5, 25),
    "offered": Scenario({"block_size": "4K", "rate": 15000}, 300, kill_controller, 100, 130, 4),
    "peak": Scenario(PEAK_LOAD, 35, kill_controller, 12, 22, 4),
    "depth-1": Scenario({"block_size": "8K", "hosts": 1, "queue_depth": 1}, 6),
    "depth-1-large": Scenario({"block_size": "64K", "hosts": 1, "queue_depth": 1}, 6),
}


def restore_cluster(machine: Machine) -> None:
    """Wait until every pool is in sync, unless its mirror is bypassed, and give the pools back."""
    def is_settled(pool: JsonObject) -> bool:
        return bool(pool["takeover_possible"] and pool["mirror_state"] == "in_sync"
                    or " is slow: " in pool.get("mirror_obstacle", ""))

    poll_until(lambda: all(map(is_settled, machine.cluster.get_pools())), RECOVERY_TIMEOUT_SECONDS)
    controllers = {pool["home_owner"] for pool in machine.cluster.get_pools()
                   if pool["current_owner"] != pool["home_owner"]}
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda controller: give_back(machine, controller), controllers))


def describe_pools(machine: Machine) -> list[JsonObject]:
    keys = ("name", "current_owner", "epoch", "mirror_state", "mirror_obstacle", "log_location",
            "local_log_obstacle")
    return [{key: pool.get(key) for key in keys} for pool in machine.cluster.get_pools()]


def start_load(machine: Machine, options: JsonObject) -> BenchProcess:
    volumes = machine.list_volumes(machine.name.removesuffix("-load"))[:options.get("hosts")]
    return BenchProcess(machine.cluster, *volumes, **{
        "hosts": len(volumes), "threads": min(2, len(volumes)), "skewed": True, "keep_data": True,
        "duration": "24h", "timeout": "120s", "interval": f"{TIMELINE_INTERVAL_SECONDS}s",
        **options})


def run_scenario(machine: Machine, name: str, scenario: Scenario) -> None:
    result: JsonObject = {"duration": scenario.duration, "fault_start": scenario.fault_start,
                          "fault_end": scenario.fault_end, "samples": []}

    def inject_fault(fault: Fault) -> None:
        sleep_until(start_time + scenario.fault_start)
        fault(machine, start_time + scenario.fault_end)
        result["recovery_seconds"] = time.time() - start_time - scenario.fault_end

    if machine.role == "manager":
        restore_cluster(machine)
        result["initial_pools"] = describe_pools(machine)
    machine.wait_for_all_machines()
    with contextlib.ExitStack() as cleanup:
        load = None
        try:
            if machine.role == "load":
                load = cleanup.enter_context(start_load(machine, scenario.options))
                result["load_start_time"] = time.time() - load.get_elapsed_seconds()
        finally:  # A load that fails to start must not block the other machines.
            start_time = machine.wait_for_all_machines()
        injection = None
        if scenario.fault and machine.name in machine.list_machines("controller")[
                ::2 * scenario.pair_stride]:
            injection = cleanup.enter_context(ThreadPoolExecutor()).submit(
                inject_fault, scenario.fault)
        for second in range(int(scenario.duration) + 1):
            sleep_until(start_time + second)
            result["samples"].append(machine.read_counters())
        if machine.role == "manager":
            result["final_pools"] = describe_pools(machine)
        if load:
            result["report"] = load.stop()
        if injection:
            injection.result()
    machine.write_result(name, start_time, result)

#!/usr/bin/python3
"""Measure failure detection and its false alarms. Needs root. See docs/benchmarks.md."""

import argparse
import collections
import contextlib
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable, ContextManager, Iterator

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from command_line import check_paths, exit_on_failure, parse_positive_integer  # noqa: E402
from faults.isolated_pair import (  # noqa: E402
    HOST, MACHINES, OTHER_HOST, OWNER, OWNER_WATCHDOG, PARTNER, IsolatedPair)
from harness.network import Network  # noqa: E402
from harness.bench_process import BenchProcess  # noqa: E402
from harness.cluster import BUILD_DIRECTORY, CONTROLLERS, Cluster, JsonObject  # noqa: E402
from harness.waiting import wait_until  # noqa: E402

LINK_BYTES_PER_SECOND = 25_000_000
# The timeouts forget a latency after this long.
LATENCY_WINDOW_SECONDS = 20
# Exceeds the time for which the disk log replaces a slow mirror.
MAX_MIRROR_HOLD_SECONDS = 180

Disturbance = Callable[[IsolatedPair, int], ContextManager[None]]
FAULTS: dict[str, Callable[[IsolatedPair], None]] = {
    "crash": lambda pair: pair.kill_nodes(OWNER),
    "hang": lambda pair: pair.pause_nodes(OWNER),
    "silent-node": lambda pair: pair.pause_nodes(OWNER_WATCHDOG, OWNER),
    "cut-link": IsolatedPair.cut_link,
}


@contextlib.contextmanager
def run_processes(commands: list[list[str]], **options: Any) -> Iterator[None]:
    processes = [subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *command], **options)
                 for command in commands]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()


def make_traffic_command(pair: IsolatedPair, machine: str, mode: str) -> list[str]:
    return [*pair.network.machines[machine].command_prefix, sys.executable,
            str(Path(__file__).with_name("cross_traffic.py")), mode,
            pair.network.get_address(OTHER_HOST)]


def congest_network(pair: IsolatedPair, flow_count: int) -> ContextManager[None]:
    modes = random.choice([["send"], ["receive"], ["send", "receive"]])
    return run_processes([[*make_traffic_command(pair, controller, mode), str(flow_count)]
                          for controller in CONTROLLERS for mode in modes])


@contextlib.contextmanager
def oversubscribe_cpus(pair: IsolatedPair, processes_per_cpu: int) -> Iterator[None]:
    command = ["sh", "-c", "read line; while :; do :; done"]
    read_end, write_end = os.pipe()
    # Separate sessions keep the scheduler's autogroups from treating the processes as one.
    with run_processes([command] * processes_per_cpu * len(os.sched_getaffinity(0)),
                       stdin=read_end, start_new_session=True):
        os.close(read_end)
        os.close(write_end)  # Starts all of them at once.
        yield


DISTURBANCES: dict[str, Disturbance] = {
    "congestion": congest_network, "oversubscription": oversubscribe_cpus}


def read_timeouts(pair: IsolatedPair, pool: str = "") -> dict[str, float]:
    """Return the timeouts that apply to a failure of OWNER, in seconds."""
    def read_gauge(machine: str, port: int, name: str) -> float:
        text = subprocess.check_output([*pair.network.machines[machine].command_prefix, "curl",
                                        "-sS", f"http://127.0.0.1:{port}/metrics"], text=True)
        values = re.findall(rf"{name}_seconds{{.*{pool}.*}} (\S+)", text)
        return max(map(float, values), default=0)

    return {"peer_timeout": read_gauge(PARTNER, 8000, "peer_timeout"),
            "hang_timeout": read_gauge(OWNER, 9000, "hang_timeout")}


def count_reactions(pair: IsolatedPair) -> collections.Counter[str]:
    """Count the takeovers and the stale mirrors in the logs, by cause."""
    logs = pair.cluster.read_logs()
    pattern = r'(took the pool) at [^(]*([^"]*)|(lost the mirror) ([^"]*)'
    return collections.Counter(" ".join(groups).strip() for controller in CONTROLLERS
                               for groups in re.findall(pattern, logs[controller]))


def list_takeovers(pair: IsolatedPair) -> list[JsonObject]:
    """Return the phases of each takeover by PARTNER. Unlike `status`, the log needs no answer."""
    records = map(json.loads, re.findall(r'{.*"takeover".*}', pair.cluster.read_logs()[PARTNER]))
    return [{key: round(value) for key, value in record.items() if key.endswith("_ms")}
            for record in records]


def start_load(pair: IsolatedPair) -> BenchProcess:
    return BenchProcess(pair.get_view(HOST), duration="24h", timeout="120s", threads=1, hosts=2,
                        rate=1000, read_fraction=0.3, size="8M")


def wait_for_mirrors(pair: IsolatedPair) -> None:
    pair.cluster.wait_for_pools(timeout=MAX_MIRROR_HOLD_SECONDS, mirror_state="in_sync")


def measure_fault(pair: IsolatedPair, fault: str, disturbance: ContextManager[None],
                  lead_seconds: float) -> JsonObject:
    wait_for_mirrors(pair)
    phases: JsonObject = {}
    with start_load(pair) as load:
        with disturbance:
            time.sleep(lead_seconds)
            timeouts = read_timeouts(pair)
            takeover_count = len(list_takeovers(pair))
            FAULTS[fault](pair)
            if fault == "cut-link":
                pair.cluster.wait_for_pools(mirror_state="stale")
            else:
                phases = wait_until(lambda: list_takeovers(pair)[takeover_count:], "a takeover")[0]
                pair.kill_nodes(OWNER_WATCHDOG, OWNER)
            time.sleep(2)
        pause_ms = load.stop()["longest_pause_ms"]
    pair.network.heal()
    pair.start_nodes(OWNER, OWNER_WATCHDOG)
    wait_for_mirrors(pair)
    pair.return_pools_home()
    return {"fault": fault, "pause_ms": pause_ms, **timeouts, **phases}


def measure_idle_fault(pair: IsolatedPair, fault: str) -> JsonObject:
    """Return the time from the fault to the reaction, for a pool without hosts."""
    pool = pair.get_pool()["name"]
    controller, message = ((PARTNER, "took the pool") if fault == "silent-node"
                           else (OWNER, "lost the mirror"))

    def count_messages() -> int:
        return len(re.findall(f"{pool}.*{message}", pair.cluster.read_logs()[controller]))

    time.sleep(1)  # The last takeover starts the datagrams.
    wait_until(lambda: read_timeouts(pair, pool)["peer_timeout"] >= 1, "the datagrams stop")
    message_count = count_messages()
    if fault == "silent-node":
        for process_id in list(map(pair.cluster.get_process_id, (OWNER_WATCHDOG, OWNER))):
            os.kill(process_id, signal.SIGSTOP)
    else:
        pair.cut_link()
    start_time = time.monotonic()
    wait_until(lambda: count_messages() > message_count, message, interval=0.002)
    reaction_ms = 1000 * (time.monotonic() - start_time)
    pair.resume_nodes(OWNER_WATCHDOG, OWNER)
    pair.return_pools_home()
    return {"fault": f"idle-{fault}", "reaction_ms": reaction_ms}


@contextlib.contextmanager
def disturb_without_link(pair: IsolatedPair, disturb: Disturbance) -> Iterator[None]:
    with disturb(pair, 64):
        pair.cut_link()
        yield


def run_soak(pair: IsolatedPair, disturb: Disturbance, duration_seconds: int) -> JsonObject:
    initial_reactions = count_reactions(pair)
    episode_count = 0
    with start_load(pair) as load:
        while load.get_elapsed_seconds() < duration_seconds:
            time.sleep(LATENCY_WINDOW_SECONDS + 2)
            intensity = random.choice([4, 16, 64])
            episode: JsonObject = {"intensity": intensity, "before": read_timeouts(pair)}
            with disturb(pair, intensity):
                time.sleep(random.uniform(2, 30))
            episode.update(after=read_timeouts(pair),
                           reactions=count_reactions(pair) - initial_reactions)
            print(json.dumps(episode), file=sys.stderr)
            episode_count += 1
        report = load.stop()
    return {"episode_count": episode_count, "reactions": count_reactions(pair) - initial_reactions,
            **{key: report[key] for key in ("longest_pause_ms", "error_count", "mismatch_count")}}


def run_scenario(pair: IsolatedPair, arguments: argparse.Namespace) -> Iterator[JsonObject]:
    if arguments.scenario == "quiet":
        for fault in list(FAULTS) * arguments.trials:
            yield measure_fault(pair, fault, contextlib.nullcontext(), lead_seconds=2)
        for fault in ["silent-node", "cut-link"] * arguments.trials:
            yield measure_idle_fault(pair, fault)
        return
    if arguments.scenario == "congestion":
        for controller in CONTROLLERS:
            pair.network.limit_rate(controller, LINK_BYTES_PER_SECOND)
            pair.network.limit_send_rate(controller, LINK_BYTES_PER_SECOND)
    disturb = DISTURBANCES[arguments.scenario]
    with run_processes([make_traffic_command(pair, OTHER_HOST, "serve")]):
        yield run_soak(pair, disturb, arguments.duration)
        for fault in ["crash", "silent-node", "hang"] * arguments.trials:
            yield measure_fault(pair, fault, disturb(pair, 64), lead_seconds=8)
        for _ in range(arguments.trials):
            result = measure_fault(pair, "silent-node", disturb_without_link(pair, disturb),
                                   lead_seconds=8)
            yield {**result, "fault": "cut-link-then-silent-node"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("scenario", choices=["quiet", *DISTURBANCES])
    add("--binary", type=Path, default=BUILD_DIRECTORY / "pairstore")
    add("--directory", type=Path, default=Path("/dev/shm"), help="for journals and disks")
    add("--trials", type=parse_positive_integer, default=3, help="of each fault; default: 3")
    add("--duration", type=parse_positive_integer, default=1800, metavar="SECONDS",
        help="of the soak; default: 1800")
    arguments = parser.parse_args()
    check_paths(parser, [arguments.binary], [arguments.directory])
    with (exit_on_failure(), tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
          contextlib.closing(Network(MACHINES)) as network,
          Cluster(Path(directory), binary=arguments.binary.resolve()) as cluster):
        pair = IsolatedPair(cluster, network, settings=[])
        pair.create_pools()
        pair.return_pools_home()
        for result in run_scenario(pair, arguments):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()

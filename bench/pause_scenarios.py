"""The pause that hosts see at each kind of failure of pair0-a or of a shelf."""

import functools
import time
from typing import Callable, Optional

from harness.cluster import SHELVES, Cluster, JsonObject
from harness.waiting import wait_until
from testbed import Figures, Scenario, Testbed

# 60,000 writes/s and 20,000 reads/s of 4 KiB per pair.
PAUSE_LOAD: dict[str, object] = {"rate": 80_000, "read_fraction": 0.25, "hosts": 32, "skewed": True}
FULL_JOURNAL_PERCENT = 90

Event = Callable[[Cluster], object]


def make_dev_event(*arguments: str) -> Event:
    return lambda cluster: cluster.run_dev(*arguments)


def kill_controller(cluster: Cluster) -> None:
    cluster.run_dev("kill", "pair0-a")


def take_over(cluster: Cluster) -> None:
    cluster.run("takeover", "pair0-a")


def give_back(cluster: Cluster) -> None:
    cluster.run("giveback", "pair0-a")


def get_journal_percent(cluster: Cluster) -> float:
    return min(100 * float(pool["journal_used_bytes"] / pool["journal_size_bytes"])
               for pool in cluster.get_pools("pair0-a"))


def get_pause_ms(report: JsonObject, home_owner: str) -> float:
    return max(float(volume["longest_pause_ms"]) for volume in report["volumes"]
               if volume["pool"].startswith(home_owner))


def measure_pause(testbed: Testbed, event: Event, prepare: Optional[Event] = None,
                  **load_options: object) -> Figures:
    if prepare:
        prepare(testbed.cluster)
    load = testbed.start_load(**{**PAUSE_LOAD, **load_options})
    time.sleep(testbed.duration_seconds / 2)
    journal_percent = get_journal_percent(testbed.cluster)
    event(testbed.cluster)
    time.sleep(testbed.duration_seconds / 2)
    report = load.stop()
    return {
        "pause on pair0-a's volumes (ms)": get_pause_ms(report, "pair0-a"),
        "pause on pair0-b's volumes (ms)": get_pause_ms(report, "pair0-b"),
        "longest latency, with backlog (ms)":
            max(report["write"]["max_us"], report["read"]["max_us"]) / 1000,
        "writes/s": report["write"]["per_second"],
        "journal used at the event (%)": journal_percent,
    }


def measure_full_journal_pause(testbed: Testbed) -> Figures:
    """Measure on reads, because writes are already delayed by backpressure at this fill."""
    cluster = testbed.cluster
    reads = testbed.start_load(rate=20_000, read_fraction=1)
    writes = testbed.start_load(rate=60_000)
    cluster.run_dev("throttle", *SHELVES, "--rate", "1M")
    wait_until(lambda: get_journal_percent(cluster) >= FULL_JOURNAL_PERCENT, "the journal fills")
    journal_percent = get_journal_percent(cluster)
    kill_controller(cluster)
    cluster.wait_for_pools(state="online", current_owner="pair0-b")
    cluster.run_dev("throttle", *SHELVES, "--rate", "0")
    report = reads.stop()
    writes.stop()
    return {
        "read pause on pair0-a's volumes (ms)": get_pause_ms(report, "pair0-a"),
        "read pause on pair0-b's volumes (ms)": get_pause_ms(report, "pair0-b"),
        "journal used at the event (%)": journal_percent,
    }


def make_scenario(event: Event, **options: object) -> Scenario:
    return functools.partial(measure_pause, event=event, **options)


PAUSE_SCENARIOS: dict[str, Scenario] = {
    "no-fault": make_scenario(lambda cluster: None),
    "kill": make_scenario(kill_controller),
    "kill-empty-journal": make_scenario(kill_controller, rate=4000),
    "kill-full-journal": measure_full_journal_pause,
    "kill-500-hosts": make_scenario(kill_controller, hosts=1000),  # 500 on each controller.
    "hang": make_scenario(make_dev_event("pause", "pair0-a")),
    "silent-node": make_scenario(make_dev_event("pause", "pair0-a-watchdog", "pair0-a")),
    "cut-link": make_scenario(make_dev_event("cut-link", "pair0")),
    "takeover": make_scenario(take_over),
    "giveback": make_scenario(give_back, prepare=take_over),
    "kill-shelf": make_scenario(make_dev_event("kill", "pair0-shelf0")),
    "freeze-shelf": make_scenario(make_dev_event("pause", "pair0-shelf0")),
}

#!/usr/bin/python3
"""Measure the pause that Linux's NVMe/TCP driver sees at each fault. See docs/nvme.md."""

import argparse
import json
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness.cluster import Cluster  # noqa: E402
from harness.guest_kernel import LINUX_6_1, LINUX_6_12  # noqa: E402
from harness.nvme_host import NvmeHost, start_nvme_host  # noqa: E402
from harness.waiting import wait_until  # noqa: E402
from pause_scenarios import Event, give_back, make_dev_event, take_over  # noqa: E402

EVENTS: dict[str, Event] = {
    "no-fault": lambda cluster: None,
    "takeover-and-giveback": lambda cluster: [move(cluster) for move in (take_over, give_back)],
    "kill": make_dev_event("kill", "pair0-a"),
    "silent-node": make_dev_event("pause", "pair0-a-watchdog", "pair0-a"),
}


def wait_for_writes(host: NvmeHost) -> None:
    def read_write_count() -> int:
        lines = host.guest.run("cat /proc/diskstats").splitlines()
        return sum(int(line.split()[7]) for line in lines)

    target_count = read_write_count() + 1000
    wait_until(lambda: read_write_count() >= target_count, "writes proceed", interval=0.5)


def measure_pause(host: NvmeHost, event: Event) -> float:
    """Return the longest latency of a write, in seconds."""
    host.cluster.run_dev("up")
    device = host.wait_for_device("data")
    give_back(host.cluster)
    process_id = int(host.guest.run(
        f"fio --name=load --filename={device} --rw=randwrite --direct=1 --ioengine=libaio "
        "--iodepth=8 --thread --time_based --runtime=1h --output-format=json >/run/fio & echo $!"))
    wait_for_writes(host)
    event(host.cluster)
    wait_for_writes(host)
    output = host.guest.run(
        f"kill {process_id}; until grep -q '^}}' /run/fio; do sleep 0.2; done; cat /run/fio")
    [job] = json.loads(output[output.index("{"):])["jobs"]
    assert job["error"] == 0, f"fio failed with error {job['error']}"
    return float(job["write"]["lat_ns"]["max"]) / 1e9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connect-options", default="", help="passed to `nvme connect-all`")
    parser.add_argument("--kernel", choices=[LINUX_6_1, LINUX_6_12], default=LINUX_6_1)
    parser.add_argument("--trials", type=int, default=3, help="default: 3")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="pairstore-bench-") as name,
        start_nvme_host(Cluster(Path(name, "cluster")), Path(name), arguments.kernel) as host,
    ):
        host.register("--allow-nqn-alone")
        host.create_volume("data")
        host.connect_all(arguments.connect_options)
        for event_name, event in EVENTS.items():
            pauses = sorted(measure_pause(host, event) for _ in range(arguments.trials))
            print(f"{event_name:24}", *(f"{pause:6.2f} s" for pause in pauses), flush=True)


if __name__ == "__main__":
    main()

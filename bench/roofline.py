"""Runs baselines/deployed_roofline.cc, the limit of a survivor on this machine."""

import re
import subprocess
import sys
from pathlib import Path

from testbed import Figures

ROOFLINE_ROW = "roofline"
READS_PER_WRITE = 3
ROOFLINE_OPTIONS = [
    "controllers=1", "lanes=12", "shelf_threads=3", "load_threads=6",
    f"reads_per_write={READS_PER_WRITE}", "burst_percent=150", "search_seconds=0"]
RATE_FIGURE = "requests/s"
REFERENCE_REQUESTS_PER_SECOND = 850_000  # The roofline for which the targets' rates are stated.


def run_roofline(program: Path, directory: Path, *options: str) -> str:
    assert program.exists(), f"{program} is missing; run `ninja -C build deployed_roofline`"
    print(f"running {program}", *options, file=sys.stderr)
    return subprocess.check_output(
        [program, *ROOFLINE_OPTIONS, f"directory={directory}", *options], text=True)


def measure_roofline_capacity(program: Path, directory: Path) -> Figures:
    output = run_roofline(program, directory, "open_seconds=0")
    [write_rate] = re.findall(r"^closed: writes/s (\d+)", output, re.M)
    return {RATE_FIGURE: float(write_rate) * (1 + READS_PER_WRITE)}


def measure_roofline_latency(program: Path, directory: Path, requests_per_second: int) -> Figures:
    """Offer the target load. The result lacks a p99 if requests_per_second exceeds the capacity."""
    output = run_roofline(program, directory, "closed_seconds=1",
                          f"rate={requests_per_second // (1 + READS_PER_WRITE)}")
    figures: Figures = {"target load (requests/s)": requests_per_second}
    for percentiles in re.findall(r"^open: .* write_us \d+/(\d+)/\d+, read_us \d+/(\d+)/", output,
                                  re.M):
        figures["its p99 (ms)"] = max(map(int, percentiles)) / 1000
    return figures


def compute_rate_scale(roofline_requests_per_second: float) -> float:
    """Return the factor for the targets' rates. A faster machine gets no higher rates."""
    return min(1.0, roofline_requests_per_second / REFERENCE_REQUESTS_PER_SECOND)

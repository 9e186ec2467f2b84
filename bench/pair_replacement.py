#!/usr/bin/python3
"""Measure the hosts' pauses while their pair is replaced. See docs/moving-volumes.md."""

import argparse
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from databases.pair_replacement import replace_pair_under_load  # noqa: E402
from harness.cluster import Cluster  # noqa: E402


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--writers", type=int, default=1,
                        help="threads in each guest (default: 1; 8 saturate its emulated CPUs)")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="pairstore-bench-") as name:
        pauses = replace_pair_under_load(Cluster(Path(name, "cluster")), Path(name),
                                         arguments.writers)
    print("longest pause:", ", ".join(f"{protocol} {1000 * seconds:.0f} ms"
                                      for protocol, seconds in pauses.items()))


if __name__ == "__main__":
    main()

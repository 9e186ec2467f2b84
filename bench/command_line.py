"""The options and the error handling that the benchmark commands share."""

import argparse
import contextlib
import signal
import subprocess
import sys
from pathlib import Path
from typing import Iterable, Iterator, Optional


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"'{text}' is not a positive integer")
    return int(text)


def add_trial_options(parser: argparse.ArgumentParser, default_duration_seconds: int) -> None:
    add = parser.add_argument
    add("--binary", type=Path, action="append",
        help="default: build/pairstore. Repeat it to time several builds alternately")
    add("--trials", type=parse_positive_integer, default=3, help="default: 3")
    add("--duration", type=lambda text: parse_positive_integer(text.removesuffix("s")),
        default=default_duration_seconds, metavar="SECONDS",
        help=f"of each trial's load; default: {default_duration_seconds}")
    add("--json", action="store_true", help="print every trial's values as JSON")


def select_scenarios(parser: argparse.ArgumentParser, names: list[str],
                     groups: dict[str, list[str]]) -> list[str]:
    """Expand the groups among names. The group "all" has every scenario."""
    scenarios = list(dict.fromkeys(name for key in names for name in groups.get(key, [key])))
    for name in set(scenarios) - set(groups["all"]):
        parser.error(f"unknown name '{name}'; --help lists the names")
    return scenarios


def check_paths(parser: argparse.ArgumentParser, binaries: Iterable[Path],
                directories: Iterable[Optional[Path]]) -> None:
    for binary in binaries:
        if not binary.is_file():
            parser.error(f"{binary} does not exist; run scripts/build.sh")
    for directory in directories:
        if directory and not directory.is_dir():
            parser.error(f"{directory} is not a directory; create it first")


@contextlib.contextmanager
def exit_on_failure() -> Iterator[None]:
    """Replace the traceback of a failure or a signal with a message."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the pair, as SIGINT does.
    program = Path(sys.argv[0]).name
    try:
        yield
    except KeyboardInterrupt:
        sys.exit(f"{program}: interrupted")
    except (AssertionError, OSError, subprocess.SubprocessError) as error:
        sys.exit(f"{program}: {error}")

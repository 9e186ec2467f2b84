"""Runs each script of the subdirectories. README.md has their conventions."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import REPOSITORY_ROOT

DIRECTORY = Path(__file__).parent
TIMEOUT_SECONDS = 600


class BugShowsError(Exception):
    """A script has exited with status 1."""


def make_parameter(path):
    header = path.read_text().partition('"""')[0].splitlines()
    marks = []
    for frequency in ("every run", "some runs"):
        if f"# Known issue: shows in {frequency}." in header:
            marks.append(pytest.mark.xfail(raises=BugShowsError, strict=frequency == "every run"))
    if any(line.startswith(("# Known issue:", "# Extended:")) for line in header):
        marks.append(pytest.mark.extended)
    return pytest.param(path, id=f"{path.parent.name}/{path.stem}", marks=marks)


SCRIPTS = sorted(DIRECTORY.glob("*/*.py"))


def run_script(path, output_path):
    """Return the exit status, and the ends of the controllers' logs and of the output."""
    log_directory = output_path.with_name("log")
    environment = {**os.environ, "PYTHONPATH": str(DIRECTORY.parent),
                   "PAIRSTORE_LOG_DIRECTORY": str(log_directory)}
    # A file, because a process that outlives the script would keep a pipe open.
    with output_path.open("w") as output_file:
        exit_status = subprocess.call(
            ["timeout", "--signal=INT", "--kill-after=30", str(TIMEOUT_SECONDS), sys.executable,
             path], cwd=REPOSITORY_ROOT, env=environment, stdin=subprocess.DEVNULL,
            stdout=output_file, stderr=output_file)
    paths = [*sorted(log_directory.glob("pair?-[ab].log")), output_path]
    return exit_status, "\n".join(f"{path.name}:\n{path.read_text(errors='replace')[-4000:]}"
                                  for path in paths)


@pytest.mark.parametrize("path", [make_parameter(path) for path in SCRIPTS])
def test_script(path, tmp_path):
    exit_status, output = run_script(path, tmp_path / "output")
    if exit_status == 1:
        raise BugShowsError(output)
    assert exit_status == 0, f"the set-up failed:\n{output}"

"""Constants and functions that the interoperability tests share."""

import subprocess

from harness.cluster import COMMAND_TIMEOUT_SECONDS
from harness.writer import MEBIBYTE

VOLUME = "records"
VOLUME_SIZE = 64 * MEBIBYTE


def run_tool(*arguments: object) -> str:
    """Run a program that must succeed, and return its standard output."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS
    )
    assert result.returncode == 0, f"{command} failed:\n{result.stdout}{result.stderr}"
    return result.stdout

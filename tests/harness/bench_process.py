import json
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Mapping, Self

from harness.cluster import COMMAND_TIMEOUT_SECONDS, Cluster, JsonObject
from harness.waiting import wait_until


def format_flags(options: Mapping[str, object]) -> list[str]:
    """block_size="8K" becomes --block-size=8K, skewed=True --skewed, and a list several flags."""
    return ["--" + name.replace("_", "-") + ("" if value is True else f"={value}")
            for name, values in options.items()
            for value in (values if isinstance(values, list) else [values])]


class BenchProcess:
    """A `pairstore bench` whose load has started. As a context manager, it kills it on exit."""

    def __init__(self, cluster: Cluster, *volumes: str, **options: object) -> None:
        self._directory = Path(tempfile.mkdtemp(prefix="bench-", dir=cluster.directory))
        self._log_path = cluster.directory / "log" / f"{self._directory.name}.log"
        ready_file = self._directory / "ready"
        flags = format_flags({**options, "ready_file": ready_file, "json": True})
        with (self._directory / "report").open("w") as report, self._log_path.open("w") as log:
            command = cluster.make_command("bench", *volumes, *flags)
            self.process = subprocess.Popen(command, stdout=report, stderr=log)
        try:
            wait_until(lambda: ready_file.exists() or self.process.poll() is not None,
                       "the load starts", COMMAND_TIMEOUT_SECONDS, interval=0.01)
            assert ready_file.exists(), f"bench did not start: {self.read_log()}"
        except BaseException:
            self.kill()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.kill()

    def get_elapsed_seconds(self) -> float:
        """Return the time since the load started."""
        return time.time() - (self._directory / "ready").stat().st_mtime

    def read_log(self) -> str:
        return self._log_path.read_text()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def stop(self, expected_status: int = 0) -> JsonObject:
        """End the load, wait for the read-back, and return the report."""
        self.process.terminate()
        status = self.process.wait(COMMAND_TIMEOUT_SECONDS)
        assert status == expected_status, f"bench exited with status {status}: {self.read_log()}"
        return dict(json.loads((self._directory / "report").read_text()))

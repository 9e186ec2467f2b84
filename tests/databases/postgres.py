"""Debian's PostgreSQL on volumes, with pgbench as its load."""

import abc
import contextlib
import re
import signal
import subprocess
from pathlib import Path
from typing import Iterator, Sequence

from databases.file_system import FileSystem
from harness.cluster import COMMAND_TIMEOUT_SECONDS
from harness.namespace import Namespace
from harness.waiting import wait_until
from interop.tools import run_tool

PROGRAM_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
# Small buffers and frequent checkpoints cause reads and writes of data files during every fault.
SERVER_OPTIONS = ["--shared_buffers=4MB", "--min_wal_size=2MB", "--max_wal_size=8MB",
                  "--checkpoint_warning=0", "--log_checkpoints=off", "--listen_addresses="]
COMMITS_PER_PHASE = 500
CLEAN_SHUTDOWN, IMMEDIATE_SHUTDOWN = signal.SIGINT, signal.SIGQUIT
# Each pgbench transaction adds one delta to a row of three tables, and records it in a fourth.
BALANCE_QUERIES = [f"SELECT sum({column}) FROM pgbench_{table}" for column, table in [
    ("abalance", "accounts"), ("tbalance", "tellers"), ("bbalance", "branches"),
    ("delta", "history")]]


class PgbenchDatabase(abc.ABC):
    """The queries and checks, which do not depend on where the server runs."""

    def count_commits(self) -> int:
        return self._query_integer("SELECT count(*) FROM pgbench_history")

    def wait_for_commits(self, commit_count: int = COMMITS_PER_PHASE) -> None:
        expected_count = self.count_commits() + commit_count
        wait_until(lambda: self.count_commits() >= expected_count, "pgbench commits")
        self._drop_cached_pages()

    def find_longest_pause(self, start_time: float, end_time: float) -> float:
        """Return the longest gap in seconds between transactions that overlaps the Unix times."""
        seconds = "extract(epoch FROM mtime)"
        return self._query_integer(f"""
            SELECT round(1000 * max(next_time - time)) FROM (
                SELECT {seconds} AS time, lead({seconds}) OVER (ORDER BY mtime) AS next_time
                FROM pgbench_history) AS gaps
            WHERE next_time > {start_time} AND time < {end_time}""") / 1000

    def _check_log(self) -> None:
        """The server would hide a failed read or sync by restarting or by retrying later."""
        assert not re.search("ERROR|PANIC|WARNING", self._read_log())

    def _verify_recovered_tables(self) -> int:
        """Return the number of pgbench commits."""
        assert "automatic recovery in progress" in self._read_log()
        balances = [self._query_integer(query) for query in BALANCE_QUERIES]
        assert len(set(balances)) == 1, f"the balances differ: {balances}"
        self._run_program("pg_amcheck", "--all", "--install-missing", "--heapallindexed",
                          "--parent-check")
        return self.count_commits()

    def _query_integer(self, query: str) -> int:
        return int(self._run_program("psql", "--no-psqlrc", "--tuples-only", "--command", query))

    @abc.abstractmethod
    def _run_program(self, name: str, *arguments: str) -> str:
        """Run a program of PostgreSQL that must succeed, and return its output."""

    @abc.abstractmethod
    def _read_log(self) -> str:
        """Return the server's log since its last start."""

    @abc.abstractmethod
    def _drop_cached_pages(self) -> None:
        """Make the server's next reads reach the volumes."""


class Postgres(PgbenchDatabase):
    """The data files are on the first of file_systems, and the write-ahead log on the last."""

    def __init__(self, namespace: Namespace, file_systems: Sequence[FileSystem]) -> None:
        self._file_systems = file_systems
        self._namespace_prefix = namespace.command_prefix
        self._run_directory = file_systems[0].mount_point.parent
        self._prefix = [
            *namespace.command_prefix, "setpriv", "--reuid=postgres", "--regid=postgres",
            "--clear-groups", "env", "-i", f"PGDATA={file_systems[0].mount_point}/data",
            f"PGHOST={self._run_directory}"]

    def create_database(self) -> None:
        for file_system in self._file_systems:
            file_system.format_volume()
        mount_points = [file_system.mount_point for file_system in self._file_systems]
        with self._mount_volumes():
            run_tool(*self._namespace_prefix, "chown", "postgres", self._run_directory,
                     *mount_points)
            self._run_program("initdb", "--data-checksums", "--wal-segsize=1", "--no-sync",
                              f"--waldir={mount_points[-1]}/wal")
        with self.run_until_host_crash():
            self._run_program("pgbench", "--initialize", "--scale=4")

    @contextlib.contextmanager
    def run_until_host_crash(self) -> Iterator[None]:
        """Run the server. On exit, whatever has not reached the volumes is lost."""
        with self._mount_volumes(), self._run_server(IMMEDIATE_SHUTDOWN):
            yield
            self._check_log()
            for file_system in self._file_systems:
                file_system.simulate_host_crash()

    @contextlib.contextmanager
    def run_pgbench(self, *options: str) -> Iterator[subprocess.Popen[str]]:
        command = [*self._prefix, f"{PROGRAM_DIRECTORY}/pgbench", "--client=8", "--time=86400",
                   *options]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as pgbench:
            try:
                yield pgbench
            finally:
                pgbench.kill()

    def recover_and_verify(self) -> int:
        """Start the server, check every layer, and return the number of pgbench commits."""
        with self._mount_volumes():
            with self._run_server(CLEAN_SHUTDOWN):
                commit_count = self._verify_recovered_tables()
            self._run_program("pg_checksums", "--check")
        for file_system in self._file_systems:
            file_system.check_consistency()
        return commit_count

    @contextlib.contextmanager
    def _mount_volumes(self) -> Iterator[None]:
        with contextlib.ExitStack() as mounts:
            for file_system in self._file_systems:
                mounts.enter_context(file_system.mount_volume())
            yield

    @contextlib.contextmanager
    def _run_server(self, stop_signal: int) -> Iterator[None]:
        command = [*self._prefix, f"{PROGRAM_DIRECTORY}/postgres", "-k", str(self._run_directory)]
        with (self._run_directory / "log").open("w") as log_file:
            server = subprocess.Popen([*command, *SERVER_OPTIONS], stderr=log_file)
        try:
            wait_until(lambda: server.poll() or "ready to accept connections" in self._read_log(),
                       "PostgreSQL starts", COMMAND_TIMEOUT_SECONDS)
            yield
        finally:
            server.send_signal(stop_signal)
            server.wait(COMMAND_TIMEOUT_SECONDS)
            print(self._read_log())  # pytest shows it after a failure.

    def _read_log(self) -> str:
        return (self._run_directory / "log").read_text()

    def _run_program(self, name: str, *arguments: str) -> str:
        return run_tool(*self._prefix, PROGRAM_DIRECTORY / name, *arguments)

    def _drop_cached_pages(self) -> None:
        self._file_systems[0].drop_cached_pages()


def stop_pgbench(pgbench: subprocess.Popen[str]) -> int:
    """Return the number of acknowledged commits."""
    pgbench.send_signal(signal.SIGALRM)  # As if --time had expired.
    report = pgbench.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[0]
    assert pgbench.returncode == 0, report
    return parse_commit_count(report)


def parse_commit_count(report: str) -> int:
    """Check that pgbench's report has no failed transaction, and return its number of commits."""
    print(report)
    assert "number of failed transactions: 0 " in report
    return int(re.findall(r"transactions actually processed: (\d+)", report)[0])

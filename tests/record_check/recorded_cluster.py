"""The commands, processes and event log of a cluster under recorded load."""

import json
import shutil
import subprocess
import time
import tomllib

from harness.cluster import Cluster
from harness.waiting import wait_until

HOST_MACHINES = ("h0", "h1", "h2", "h3")
OPERATOR_MACHINE = "operator"
COMMAND_TIMEOUT_SECONDS = 150


def get_time_us():
    return time.monotonic_ns() // 1000


class RecordedCluster:
    """A subclass provides get_view(), controllers and pools. Exiting kills the processes."""

    def __init__(self, directory, options, first_site=None):
        """With first_site, this cluster adds to the record of that one."""
        self.directory, self.options = directory, options
        self.processes = []
        (directory / "log").mkdir(parents=True)
        if first_site:
            self.record_directory = first_site.record_directory
            self.origin_us = first_site.origin_us
        else:
            self.record_directory, self.origin_us = directory / "records", get_time_us()
            self.record_directory.mkdir()
            self.append_event(f"origin {self.origin_us}")

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.kill_processes()

    def get_elapsed_seconds(self):
        return (get_time_us() - self.origin_us) / 1e6

    def append_event(self, line):
        with (self.record_directory / "events.txt").open("a") as file:
            file.write(line + "\n")

    def log(self, text):
        self.append_event(f"# {self.get_elapsed_seconds():8.3f} {time.strftime('%T')} {text!r}")

    def attempt_command(self, *arguments):
        """Return the error message, which is empty after a success."""
        result = self.get_view().run(*arguments, expected_status=None)
        error = result.returncode and (result.stderr.strip() or f"status {result.returncode}")
        self.log(f"{' '.join(map(str, arguments))}: {error or 'done'}")
        return error or ""

    def repeat_command(self, *arguments, final_errors=()):
        """Repeat a command until it succeeds or fails with one of final_errors, and return that."""
        def get_final_error():
            error = self.attempt_command(*arguments)
            return [error] if not error or any(text in error for text in final_errors) else None

        return wait_until(get_final_error, f"{arguments} succeeds", COMMAND_TIMEOUT_SECONDS,
                          interval=1)[0]

    def query_json(self, *arguments):
        def get_output():
            result = self.get_view().run(*arguments, "--json", expected_status=None)
            return result.returncode == 0 and result.stdout

        return json.loads(wait_until(get_output, f"{arguments} succeeds", COMMAND_TIMEOUT_SECONDS,
                                     interval=0.5))

    def start_process(self, command, log_name, environment=None):
        with (self.directory / "log" / f"{log_name}.log").open("ab") as log_file:
            process = subprocess.Popen(command, stdout=log_file, stderr=log_file, env=environment)
        self.processes.append(process)
        return process

    def list_lost_data(self):
        return [f"{pool['name']} has lost {pool['lost_bytes']} bytes"
                for pool in self.query_json("status")["pools"] if pool["lost_bytes"]]

    def copy_logs(self, output_directory):
        shutil.copytree(self.directory / "log", output_directory, dirs_exist_ok=True)

    def kill_processes(self):
        for process in self.processes:
            process.kill()
            process.wait()


class ExistingCluster(RecordedCluster):
    """The running cluster of --cluster-file. Its faults come from elsewhere."""

    POOL_FIELDS = ("state", "current_owner", "epoch", "mirror_state", "log_location")

    def __init__(self, directory, options):
        super().__init__(directory, options)
        pairs = tomllib.loads(options.cluster_file.read_text())["pairs"]
        self.controllers = [node["name"] for pair in pairs for node in pair["controllers"]]
        self.pools = [pool["name"] for pair in pairs for pool in pair["pools"]]

    def get_view(self, _machine=OPERATOR_MACHINE, host_file=None):
        return Cluster(self.directory, host_file=host_file or self.options.cluster_file,
                       compression=None)

    def log_pool_changes(self, is_stopping):
        states = {}
        while not is_stopping.wait(0.5):
            for pool in self.query_json("status")["pools"]:
                state = " ".join(str(pool.get(field)) for field in self.POOL_FIELDS)
                if state != states.get(pool["name"]):
                    self.log(f"{pool['name']} is {state}")
                states[pool["name"]] = state

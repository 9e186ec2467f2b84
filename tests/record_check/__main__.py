"""Records load over all protocols under seeded faults, and checks the record. See README.md."""

import argparse
import shutil
import signal
import sys
import tempfile
import threading
import traceback
from pathlib import Path

from record_check.fault_schedule import FAULTS, inject_faults
from record_check.isolated_cluster import IsolatedCluster, list_watchdogs
from record_check.mobile_volume import MobileVolume
from record_check.record_report import check_record
from record_check.recording_hosts import PROTOCOLS, RecordingHosts
from record_check.static_volumes import StaticVolumes

PRINTED_FINDING_COUNT = 30


def parse_options():
    parser = argparse.ArgumentParser(prog="record_check", description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=1, help="fixes the choices, but not their timing")
    add("--seconds", type=float, default=90, help="after which no round of faults starts")
    add("--output-directory", type=Path, help="gets the logs, and the records of a failed run")
    add = parser.add_argument_group("faults").add_argument
    add("--mode", choices=["none", "single", "overlap"], default="overlap")
    add("--faults", nargs="+", choices=FAULTS, metavar="NAME", help=", ".join(FAULTS))
    add("--durations", type=float, nargs="+", help="seconds that a fault lasts")
    add("--host-faults", action="store_true",
        help="restart and pause gateways and clients, drop connections, and use request timeouts")
    add("--throttle", default="0", help="write rate of every shelf")
    add("--recovery-timeout", type=float, default=60, help="seconds until a pair is redundant")
    add = parser.add_argument_group("load").add_argument
    add("--profile", choices=["mixed", "small", "stream", "writes"], default="mixed")
    add("--rate", type=int, default=100, help="mean requests per second of one client")
    add("--depth", type=int, help="requests in flight of one client; by default 8 to 32")
    add("--closed-loop", action="store_true", help="count a pause from the actual start")
    add("--phase-seconds", type=int, default=10,
        help="of compressible and of incompressible data in turns; 0 for only the latter")
    add("--sizes", type=int, nargs="+", default=[2, 8, 16], help="of the volumes, in MiB")
    add("--stride-mib", type=int, default=0, help="spread the data over large sparse volumes")
    add("--volume-option", action="append", default=[], help="for `volume create`")
    add("--mobile", nargs="*", choices=PROTOCOLS, default=PROTOCOLS[:2] * 2, metavar="PROTOCOL",
        help="one for each volume that is moved, cloned, restored and resized")
    add("--commands", action="store_true", help="limit, resize, clone, map and rotate under load")
    add("--full-pool", action="store_true", help="accept ENOSPC, except on reserved volumes")
    add = parser.add_argument_group("cluster").add_argument
    add("--pairs", type=int, default=2)
    add("--shelves", type=int, default=3, help="of each pair")
    add("--capacity", default="256M", help="of each pool")
    add("--journal-size", default="32M")
    add("--threads", default="always", help="threads.mode of nodes and hosts")
    add("--set", action="append", default=[], metavar="KEY=TOML_VALUE")
    add("--partner-binary", type=Path, help="the program of each pair's second controller")
    add("--data-directory", default="/dev/shm")
    return parser.parse_args()


class Run:
    def __init__(self, cluster):
        self.cluster, self.options = cluster, cluster.options
        self.hosts = RecordingHosts(cluster)
        self.is_stopping = threading.Event()
        self.findings, self.rounds, self.mobile_volumes = [], [], []

    def call_checked(self, function, *arguments):
        """An exception is a finding, and ends the load."""
        try:
            function(*arguments)
        except Exception:
            self.findings.append(traceback.format_exc(limit=-3))
            self.cluster.log(self.findings[-1])
            self.is_stopping.set()

    def start_thread(self, *call):
        thread = threading.Thread(target=self.call_checked, args=call, daemon=True)
        thread.start()
        return thread

    def record_load(self):
        cluster, options = self.cluster, self.options
        if options.full_pool:
            cluster.append_event("full_pool")
        volumes = StaticVolumes(self.hosts, self.is_stopping)
        volumes.start_load()
        self.mobile_volumes = [
            MobileVolume(self.hosts, self.is_stopping, f"mobile{index}", protocol)
            for index, protocol in enumerate(options.mobile)]
        cluster.control_nodes("throttle", *cluster.shelves, "--rate", options.throttle)
        threads = [self.start_thread(function) for function in (
            volumes.take_snapshots, *(volume.run_actions for volume in self.mobile_volumes),
            *[volumes.run_commands] * options.commands,
            *[volumes.inject_host_faults] * options.host_faults)]
        threads += [self.start_thread(inject_faults, cluster, pair, self.is_stopping, self.rounds)
                    for pair in cluster.pairs if options.mode != "none"]
        self.is_stopping.wait(options.seconds)
        self.is_stopping.set()
        for thread in threads:
            thread.join()
        cluster.control_nodes("throttle", *cluster.shelves, "--rate", 0)
        volumes.stop_load()

    def check_pools(self):
        cluster = self.cluster
        self.findings += [f"{pool['name']} has lost {pool['lost_bytes']} bytes"
                          for pool in cluster.query_json("status")["pools"] if pool["lost_bytes"]]
        if "disk_corruption" not in (self.options.faults or ()):
            cluster.control_nodes("kill", *list_watchdogs(cluster.controllers))
            cluster.control_nodes("kill", *cluster.controllers)
            cluster.get_view().run("check")

    def execute_run(self):
        self.call_checked(self.record_load)
        if not self.findings:
            self.call_checked(self.check_pools)
        self.cluster.kill_processes()
        print(f"Faults: {sum(len(entry.names) for entry in self.rounds)}. Moves:",
              {volume.host.name: volume.move_count for volume in self.mobile_volumes})
        self.findings += check_record(self.cluster, self.rounds, self.hosts.killed_client_ids)
        self.findings += self.cluster.find_crashes()


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    settings = {"shelf.preallocate": "false", "threads.mode": f'"{options.threads}"',
                "giveback.stable_period": '"3s"', "store.read_cache_size": '"4M"',
                **dict(text.split("=", 1) for text in options.set)}
    with (tempfile.TemporaryDirectory(prefix="record-check-", dir=options.data_directory) as path,
          IsolatedCluster(Path(path), options) as cluster):
        cluster.create_pools(settings)
        run = Run(cluster)
        run.execute_run()
        if options.output_directory:
            shutil.copytree(cluster.directory / "log", options.output_directory, dirs_exist_ok=True)
            for record_path in cluster.record_directory.glob("*" if run.findings else "*.txt"):
                shutil.copy(record_path, options.output_directory)
    for finding in run.findings[:PRINTED_FINDING_COUNT]:
        print("FINDING:", finding)
    print(f"Seed {options.seed}: {len(run.findings)} findings")
    return int(bool(run.findings))


if __name__ == "__main__":
    sys.exit(main())

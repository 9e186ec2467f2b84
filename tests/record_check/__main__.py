"""Records load over all protocols under seeded faults, and checks the record. See README.md."""

import argparse
import contextlib
import shutil
import signal
import sys
import tempfile
import threading
import traceback
from pathlib import Path

from record_check.fault_schedule import FAULTS, inject_faults
from record_check.isolated_cluster import IsolatedCluster
from record_check.mobile_volume import MobileVolume
from record_check.record_report import check_record
from record_check.recorded_cluster import ExistingCluster
from record_check.recording_hosts import PROTOCOLS, RecordingHosts
from record_check.replicated_volumes import ReplicatedVolumes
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
    add("--mobile", nargs="*", choices=PROTOCOLS, default=PROTOCOLS, metavar="PROTOCOL",
        help="one for each volume that is moved, cloned, restored and resized")
    add("--commands", action="store_true", help="limit, resize, clone, map and rotate under load")
    add("--replication", action="store_true",
        help="replicate volumes to a second cluster, and test, promote and reverse them")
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
    add("--cluster-file", type=Path, help="load this running cluster, and inject no node faults")
    add("--label", default="", help="makes the names of volumes and hosts unique in that cluster")
    options = parser.parse_args()
    if options.cluster_file and options.replication:
        parser.error("--replication needs its own clusters, so it excludes --cluster-file")
    return options


class Run:
    def __init__(self, sites):
        self.sites, self.cluster, self.options = sites, sites[0], sites[0].options
        self.isolated_sites = [site for site in sites if isinstance(site, IsolatedCluster)]
        self.hosts = RecordingHosts(self.cluster)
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

    def throttle_shelves(self, rate):
        for site in self.isolated_sites:
            site.control_nodes("throttle", *site.shelves, "--rate", rate)

    def record_load(self):
        cluster, options = self.cluster, self.options
        if options.full_pool:
            cluster.append_event("full_pool")
        volumes = StaticVolumes(self.hosts, self.is_stopping)
        volumes.start_load()
        self.mobile_volumes = [
            MobileVolume(self.hosts, self.is_stopping, f"mobile{index}{options.label}", protocol)
            for index, protocol in enumerate(options.mobile)]
        functions = [volumes.take_snapshots,
                     *(volume.run_actions for volume in self.mobile_volumes),
                     *[volumes.run_commands] * options.commands,
                     *[volumes.inject_host_faults] * options.host_faults]
        if options.replication:
            replicated_volumes = ReplicatedVolumes(*self.sites, self.is_stopping)
            replicated_volumes.start_load()
            functions.append(replicated_volumes.run_actions)
        self.throttle_shelves(options.throttle)
        cluster.log("the load runs")
        threads = [self.start_thread(function) for function in functions]
        if options.cluster_file:
            threads.append(self.start_thread(cluster.log_pool_changes, self.is_stopping))
        threads += [self.start_thread(inject_faults, site, pair, self.is_stopping, self.rounds)
                    for site in self.isolated_sites for pair in site.pairs
                    if options.mode != "none"]
        self.is_stopping.wait(options.seconds)
        self.is_stopping.set()
        for thread in threads:
            thread.join()
        if options.replication:
            print("Replication:", replicated_volumes.action_counts)
        self.throttle_shelves(0)
        volumes.stop_load()

    def check_pools(self):
        for site in self.sites:
            self.findings += site.list_lost_data()
        if "disk_corruption" not in (self.options.faults or ()):
            for site in self.isolated_sites:
                site.check_disks()

    def execute_run(self):
        self.call_checked(self.record_load)
        if not self.findings:
            self.call_checked(self.check_pools)
        for site in self.sites:
            site.kill_processes()
        print(f"Faults: {sum(len(entry.names) for entry in self.rounds)}. Moves:",
              {volume.host.name: volume.move_count for volume in self.mobile_volumes})
        self.findings += check_record(self.cluster, self.rounds, self.hosts.killed_client_ids)
        for site in self.isolated_sites:
            self.findings += site.find_crashes()

    def save_output(self, output_directory):
        for site in self.sites:
            site.copy_logs(output_directory / site.directory.relative_to(self.cluster.directory))
        for path in self.cluster.record_directory.glob("*" if self.findings else "*.txt"):
            shutil.copy(path, output_directory)


def open_sites(stack, directory, options):
    """Return the clusters, which stack closes."""
    if options.cluster_file:
        return [stack.enter_context(ExistingCluster(directory, options))]
    settings = {"shelf.preallocate": "false", "threads.mode": f'"{options.threads}"',
                "giveback.stable_period": '"3s"', "store.read_cache_size": '"4M"',
                **dict(text.split("=", 1) for text in options.set)}
    sites = [stack.enter_context(IsolatedCluster(directory, options))]
    if options.replication:
        sites.append(stack.enter_context(IsolatedCluster(directory / "west", options, sites[0])))
    for site in sites:
        site.create_pools(settings)
    return sites


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with (tempfile.TemporaryDirectory(prefix="record-check-", dir=options.data_directory) as path,
          contextlib.ExitStack() as stack):
        run = Run(open_sites(stack, Path(path), options))
        run.execute_run()
        if options.output_directory:
            run.save_output(options.output_directory)
    for finding in run.findings[:PRINTED_FINDING_COUNT]:
        print("FINDING:", finding)
    print(f"Seed {options.seed}: {len(run.findings)} findings")
    return int(bool(run.findings))


if __name__ == "__main__":
    sys.exit(main())

"""A volume for each protocol, replicated between two clusters that repeatedly exchange roles."""

import dataclasses
import itertools
import random
import time

from harness.sites import parse_time
from harness.units import MIB
from harness.waiting import wait_until
from record_check.recorded_cluster import COMMAND_TIMEOUT_SECONDS, get_time_us
from record_check.recording_hosts import ABSENCE_ERRORS, PROTOCOLS, RecordingHosts, Volume

REPLICATION = "records"


class Site:
    """One cluster, with a host for each replicated volume."""

    def __init__(self, name, cluster):
        self.name, self.cluster, self.hosts = name, cluster, RecordingHosts(cluster)
        self.writers = [self.hosts.create_host(f"{name}-{protocol}", protocol)
                        for protocol in PROTOCOLS]
        self.volumes, self.clients, self.gateway = [], [], None

    def add_remote(self, other):
        path = self.cluster.directory / f"{other.name}.json"
        other.cluster.repeat_command("remote", "export", self.name, "--output", path)
        self.cluster.repeat_command("remote", "add", other.name, "--file", path)

    def get_replication(self):
        """Return an empty object if the cluster lacks it, or its pool does not answer."""
        return next(iter(self.cluster.query_json("replication", "list")["replications"]), {})

    def wait_for_replication(self, description, predicate):
        def get_match():
            replication = self.get_replication()
            return replication and predicate(replication) and replication

        return wait_until(get_match, f"the replication of {self.name} {description}",
                          COMMAND_TIMEOUT_SECONDS, interval=0.2)

    def start_load(self):
        for host, volume in zip(self.writers, self.volumes):
            self.cluster.repeat_command("volume", "map", volume.name, host.name)
            self.cluster.repeat_command("volume", "unfence", volume.name, host.name,
                                        final_errors=["not fenced", "no fence"])
            if host.protocol == "nbd":
                self.gateway = self.hosts.start_gateway(host, [volume], "--reset")
            self.clients.append(self.hosts.start_client(host, volume))

    def stop_load(self):
        for client in self.clients:
            client.process.terminate()
        while self.clients:
            self.clients.pop().wait_for_exit()
        self.gateway.terminate()
        self.gateway.wait()
        for volume in self.volumes:
            self.hosts.scan_volume(volume)


class ReplicatedVolumes:
    """Each copy is recorded as a snapshot of the source's volumes, whose command began at the
    newest recovery point that either site has reported."""

    def __init__(self, east_cluster, west_cluster, is_stopping):
        self.source, self.destination = Site("east", east_cluster), Site("west", west_cluster)
        self.options, self.is_stopping = east_cluster.options, is_stopping
        self.random = random.Random(f"{self.options.seed} replication")
        self.copy_numbers = itertools.count()
        self.recovery_point_us = 0
        self.action_counts = dict.fromkeys(("test_replica", "fail_over", "switch_sites"), 0)

    def start_load(self):
        source, destination = self.source, self.destination
        source.add_remote(destination)
        destination.add_remote(source)
        source.volumes = [
            Volume(f"replicated-{protocol}", self.random.choice(self.options.sizes) * MIB,
                   f"replicated-{protocol}") for protocol in PROTOCOLS]
        for volume in source.volumes:
            source.hosts.create_volume(volume, "--controller", source.cluster.controllers[0])
        source.start_load()
        source.cluster.repeat_command(
            "replication", "create", REPLICATION, "--to", destination.name, "--every=1s",
            *(f"--volume={volume.name}" for volume in source.volumes))

    def run_actions(self):
        while not self.is_stopping.is_set():
            self.destination.wait_for_replication(
                "is a replica",
                lambda entry: entry["role"] == "replica" and entry["recovery_point"])
            self.is_stopping.wait(self.random.uniform(0.2, 3))
            [name] = self.random.choices(list(self.action_counts), weights=[6, 2, 1])
            self.read_recovery_points()
            getattr(self, name)()
            self.action_counts[name] += 1
        self.source.stop_load()

    def raise_recovery_point(self, text):
        if text:
            time_us = get_time_us() - int((time.time() - parse_time(text)) * 1e6)
            self.recovery_point_us = max(self.recovery_point_us, time_us)

    def read_recovery_points(self):
        for site in (self.source, self.destination):
            start_us = get_time_us()
            replication = site.get_replication()
            if replication.get("recovery_point"):
                self.raise_recovery_point(replication["recovery_point"])
                self.recovery_point_us = max(self.recovery_point_us,
                                             start_us - int(replication["lag_seconds"] * 1e6))

    def scan_copy(self, site, start_us, end_us, suffix=""):
        """The source's volumes with suffix, at site, must show one time of the interval."""
        name = f"copy{next(self.copy_numbers)}"
        site.cluster.append_event(f"snapshot {name} {start_us} {end_us}")
        for volume in self.source.volumes:
            site.hosts.scan_volume(dataclasses.replace(volume, name=volume.name + suffix), name)
        return name

    def test_replica(self):
        cluster, suffix = self.destination.cluster, f"-test{next(self.copy_numbers)}"
        cluster.repeat_command("replication", "test", REPLICATION, f"--suffix={suffix}",
                               final_errors=["exists"])
        self.scan_copy(self.destination, self.recovery_point_us, get_time_us(), suffix)
        for volume in self.source.volumes:
            cluster.repeat_command("volume", "delete", volume.name + suffix, "--purge",
                                   final_errors=ABSENCE_ERRORS)

    def promote_replica(self):
        """Start the destination's hosts, on histories that begin with the promoted copy."""
        site = self.destination
        site.cluster.repeat_command("replication", "promote", REPLICATION)
        end_us = get_time_us()
        self.raise_recovery_point(site.wait_for_replication(
            "is a source", lambda entry: entry["role"] == "source")["promoted_point"])
        name = self.scan_copy(site, self.recovery_point_us, end_us)
        site.volumes = [dataclasses.replace(volume, history=f"{volume.name}-{name}")
                        for volume in self.source.volumes]
        for volume, parent in zip(site.volumes, self.source.volumes):
            site.cluster.append_event(f"parent {volume.history} {parent.history} {name}")
        site.start_load()

    def reverse_source(self):
        # A claim outlasts an exit during an outage, and an initiator's disconnection.
        self.source.cluster.repeat_command("replication", "reverse", REPLICATION, "--force",
                                           final_errors=["the reversal continues", "is a replica"])
        return self.source.wait_for_replication("is a replica",
                                                lambda entry: entry["role"] == "replica")

    def exchange_roles(self, start_us):
        """The new replica keeps the common point until an update after start_us has arrived."""
        self.source, self.destination = self.destination, self.source
        self.recovery_point_us = 0

        def is_updated(replication):
            self.raise_recovery_point(replication["recovery_point"])
            return self.recovery_point_us > start_us

        self.destination.wait_for_replication("has an update", is_updated)

    def fail_over(self):
        """Promote under the source's load. The failback must keep the source's last contents."""
        self.promote_replica()
        promotion_us = get_time_us()
        self.source.stop_load()
        stop_us = get_time_us()
        diverged = self.reverse_source()["diverged"]
        assert diverged, f"the reversal of {self.source.name} has kept no diverged snapshot"
        self.scan_copy(self.source, stop_us, get_time_us(), f"@{diverged['snapshot']}")
        self.source.cluster.repeat_command(
            "snapshot", "delete", diverged["snapshot"],
            *(f"--volume={volume.name}" for volume in self.source.volumes),
            final_errors=ABSENCE_ERRORS)
        self.exchange_roles(promotion_us)

    def switch_sites(self):
        """A promotion after a reversal loses nothing."""
        self.source.stop_load()
        self.recovery_point_us = get_time_us()
        self.reverse_source()
        self.promote_replica()
        self.exchange_roles(get_time_us())

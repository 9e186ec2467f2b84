"""Volumes that stay in their pools: one for each protocol, and one that all protocols share."""

import collections
import dataclasses
import itertools
import random
import signal
import time

from harness.units import MIB
from record_check.recording_hosts import (ABSENCE_ERRORS, PROTOCOLS, SECTOR_SIZE, SnapshotSet,
                                          Volume)


class StaticVolumes:
    def __init__(self, hosts, is_stopping):
        self.hosts, self.cluster, self.options = hosts, hosts.cluster, hosts.options
        self.is_stopping = is_stopping
        self.volumes_by_controller = collections.defaultdict(list)
        self.clients = []
        self.gateways = {}  # By host.
        self.gateway_volumes = collections.defaultdict(list)

    def make_generator(self, purpose):
        return random.Random(f"{self.options.seed} {purpose}")

    def create_volume(self, controller, kind, generator):
        is_reserved = kind == "nbd" and self.options.full_pool
        name = f"{controller}{self.options.label}-{'reserved' if is_reserved else kind}"
        size_mib = 2 if is_reserved else generator.choice(self.options.sizes)
        volume = Volume(name, size_mib * MIB + SECTOR_SIZE * generator.choice([0, 0, 3]), name)
        self.hosts.create_volume(volume, "--controller", controller,
                                 *["--shared"] * (kind == "shared"), *["--reserve"] * is_reserved)
        self.volumes_by_controller[controller].append(volume)
        return volume

    def map_volume(self, host, volume):
        resends_to_shared_volume = volume.name.endswith("shared") and host.protocol != "native"
        self.cluster.repeat_command("volume", "map", volume.name, host.name,
                                    *["--allow-duplicate-writes"] * resends_to_shared_volume)

    def start_load(self):
        generator, mappings = self.make_generator("volumes"), []
        # Each gateway serves a volume of every pool.
        gateway_hosts = {kind: self.hosts.create_host(f"gateway{self.options.label}-{kind}", "nbd")
                         for kind in ("shared", "nbd")}
        for controller, kind in itertools.product(self.cluster.controllers, ("shared", *PROTOCOLS)):
            volume = self.create_volume(controller, kind, generator)
            for protocol in PROTOCOLS if kind == "shared" else [kind]:
                if protocol == "nbd":
                    host = gateway_hosts[kind]
                    self.gateway_volumes[host].append(volume)
                else:
                    host = self.hosts.create_host(f"{volume.name}-{protocol}", protocol)
                self.map_volume(host, volume)
                mappings.append((host, volume))
        for host in self.gateway_volumes:
            self.start_gateway(host)
        self.clients = [self.hosts.start_client(*mapping) for mapping in mappings]

    def start_gateway(self, host):
        # A pool of the previous release does not store the mapping's option.
        options = ["--allow-duplicate-writes"] * host.name.endswith("shared")
        self.gateways[host] = self.hosts.start_gateway(host, self.gateway_volumes[host], *options)

    def stop_load(self):
        for client in self.clients:
            client.process.terminate()
        for client in self.clients:
            client.wait_for_exit()
        for volume in itertools.chain(*self.volumes_by_controller.values()):
            self.hosts.scan_volume(volume)

    def take_snapshots(self):
        generator = self.make_generator("snapshots")
        snapshots = SnapshotSet(self.hosts, generator, max_count=4)
        for number in itertools.count():
            if self.is_stopping.wait(generator.uniform(0.5, 3)):
                break
            volumes = self.volumes_by_controller[generator.choice(self.cluster.controllers)]
            snapshots.take_snapshot(f"static{number}",
                                    generator.sample(volumes, generator.randint(1, 3)))
        snapshots.scan_snapshots()

    def inject_host_faults(self):
        generator = self.make_generator("host faults")
        while not self.is_stopping.wait(generator.uniform(1, 5)):
            generator.choice([self.pause_host, *[self.restart_gateway, self.restart_client] * 2])(
                generator)

    def pause_host(self, generator):
        client = generator.choice(self.clients)
        process = generator.choice([*self.gateways.values(), client.process])
        self.cluster.log(f"pause {process.args[-3:]}")
        process.send_signal(signal.SIGSTOP)
        time.sleep(generator.choice([0.5, 3, 13] if self.options.mode == "overlap" else [0.5, 3]))
        process.send_signal(signal.SIGCONT)

    def restart_gateway(self, generator):
        host = generator.choice(list(self.gateways))
        stop_signal = generator.choice([signal.SIGKILL, signal.SIGTERM])
        self.cluster.log(f"{stop_signal.name} to the gateway of {host.name}")
        self.gateways[host].send_signal(stop_signal)
        self.gateways[host].wait()
        self.start_gateway(host)

    def restart_client(self, generator):
        client = generator.choice([client for client in self.clients
                                   if client.volume.name.endswith("native")])
        # One that has not opened its volume has not fenced its own predecessor.
        if not client.has_reply():
            return
        self.cluster.log(f"kill client {client.id} of {client.volume.name}")
        self.hosts.killed_client_ids.add(client.id)
        client.process.kill()
        client.process.wait()
        self.clients[self.clients.index(client)] = self.hosts.start_client(
            client.host, client.volume, predecessor_id=client.id)

    def run_commands(self):
        """Run commands that must not disturb the clients."""
        generator = self.make_generator("commands")
        for number in itertools.count():
            if self.is_stopping.wait(generator.uniform(0, 0.6)):
                break
            client = generator.choice(self.clients)
            action = generator.choice([self.limit_volume, self.grow_volume, self.clone_volume,
                                       self.repeat_mapping, self.rotate_credential])
            action(client.host, client.volume, number)
        for volume in itertools.chain(*self.volumes_by_controller.values()):
            self.limit_volume(None, volume, 0)

    def limit_volume(self, _host, volume, number):
        self.cluster.repeat_command("volume", "limit", volume.name, "--iops",
                                    (0, 400, 0, 100)[number % 4],
                                    "--bandwidth", ("0", "0", "2M")[number % 3])

    def grow_volume(self, _host, volume, number):
        size_bytes = self.hosts.get_created_size(volume.size_bytes) + SECTOR_SIZE * (number + 1)
        self.cluster.attempt_command("volume", "resize", volume.name, "--size", size_bytes)

    def repeat_mapping(self, host, volume, _number):
        self.map_volume(host, volume)

    def clone_volume(self, host, volume, number):
        clone = dataclasses.replace(volume, name=f"clone{number}{self.options.label}")
        if not self.hosts.record_snapshot(clone.name, "volume", "clone", clone.name,
                                          "--from", volume.name):
            return
        self.cluster.repeat_command("volume", "map", clone.name, host.name, "--read-only")
        self.hosts.scan_volume(clone, snapshot=clone.name)
        self.cluster.repeat_command("volume", "delete", clone.name, final_errors=ABSENCE_ERRORS)

    def rotate_credential(self, host, _volume, _number):
        path = self.hosts.get_path(host, "new")
        if host.protocol in ("native", "nbd") and not self.cluster.attempt_command(
                "host", "rotate", host.name, "--overlap", "1h", "--output", path):
            path.rename(self.hosts.get_path(host, "toml"))
            self.cluster.repeat_command("host", "finish-rotation", host.name, final_errors=["no "])

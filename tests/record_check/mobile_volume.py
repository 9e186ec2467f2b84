"""A volume that is moved, snapshotted, cloned, restored and resized under its host's load."""

import dataclasses
import random
import signal

from harness.units import MIB
from record_check.recording_hosts import ABSENCE_ERRORS, SECTOR_SIZE, SnapshotSet, Volume


class MobileVolume:
    def __init__(self, hosts, is_stopping, name, protocol):
        self.hosts, self.cluster, self.is_stopping = hosts, hosts.cluster, is_stopping
        self.random = random.Random(f"{hosts.options.seed} {name}")
        self.host = hosts.create_host(name, protocol)
        self.volume = Volume(name, 6 * MIB, name)
        self.snapshots = SnapshotSet(hosts, self.random, max_count=3)
        self.client = self.gateway = None
        self.action_count = self.move_count = 0

    def run_actions(self):
        self.hosts.create_volume(self.volume)
        self.start_load()
        self.take_snapshot()
        actions = [self.start_move, self.cancel_move, self.limit_volume, self.restart_gateway,
                   self.resize_volume, self.restore_volume, self.replace_with_clone,
                   *[self.take_snapshot] * 2, *[self.move_volume] * 5]
        while not self.is_stopping.wait(self.random.uniform(0.1, 2)):
            self.action_count += 1
            self.random.choice(actions)()
        self.stop_load()
        self.snapshots.scan_snapshots()

    def start_load(self):
        self.cluster.repeat_command("volume", "map", self.volume.name, self.host.name)
        if self.host.protocol == "nbd":
            self.gateway = self.hosts.start_gateway(self.host, [self.volume], "--reset")
        self.client = self.hosts.start_client(self.host, self.volume)

    def stop_load(self):
        self.client.process.terminate()
        self.client.wait_for_exit()
        if self.gateway:
            self.gateway.terminate()
            self.gateway.wait()
        self.hosts.scan_volume(self.volume)

    def move_volume(self, *options):
        error = self.cluster.attempt_command("volume", "move", self.volume.name, "--to",
                                             self.random.choice(self.cluster.pools), *options)
        self.move_count += not error

    def start_move(self):
        self.move_volume("--no-wait", "--max-bandwidth", self.random.choice(["2M", "8M"]))

    def cancel_move(self):
        self.cluster.attempt_command("move", "cancel", self.volume.name)

    def limit_volume(self):
        self.cluster.repeat_command("volume", "limit", self.volume.name,
                                    "--iops", self.random.choice([0, 0, 5000]),
                                    "--weight", self.random.choice([50, 100, 400]))

    def restart_gateway(self):
        if not self.gateway:
            return
        self.gateway.send_signal(self.random.choice([signal.SIGKILL, signal.SIGTERM]))
        self.gateway.wait()
        if self.random.random() < 0.5:
            self.move_volume()
        self.gateway = self.hosts.start_gateway(self.host, [self.volume])

    def take_snapshot(self):
        self.snapshots.take_snapshot(f"{self.host.name}-{self.action_count}", [self.volume])

    def resize_volume(self):
        size_bytes = self.volume.size_bytes + SECTOR_SIZE * self.random.choice([1, 5, 8, 2049])
        self.cluster.repeat_command("volume", "resize", self.volume.name,
                                    "--size", self.hosts.get_created_size(size_bytes))
        self.stop_load()
        self.volume = dataclasses.replace(self.volume, size_bytes=size_bytes)
        self.start_load()

    def begin_history(self, snapshot, source):
        """Stop the load, and return the name of a history that starts with snapshot of source."""
        self.stop_load()
        history = f"{self.host.name}-generation{self.action_count}"
        self.cluster.append_event(f"parent {history} {source.history} {snapshot}")
        return history

    def restore_volume(self):
        snapshot = self.snapshots.choose_snapshot()
        [source] = self.snapshots.volumes_by_name[snapshot]
        if source.name != self.volume.name:
            return
        self.volume = dataclasses.replace(self.volume, history=self.begin_history(snapshot, source))
        # The claim outlasts an exit during an outage.
        self.cluster.repeat_command("snapshot", "restore", f"{source.name}@{snapshot}", "--yes",
                                    "--force")
        self.cluster.repeat_command("volume", "unfence", source.name, self.host.name,
                                    final_errors=["not fenced", "no fence"])
        self.start_load()

    def replace_with_clone(self):
        snapshot = self.snapshots.choose_snapshot()
        [source] = self.snapshots.volumes_by_name[snapshot]
        name = self.begin_history(snapshot, source)
        self.cluster.repeat_command("volume", "clone", name, "--from", f"{source.name}@{snapshot}",
                                    final_errors=["exists"])
        self.cluster.repeat_command("volume", "delete", self.volume.name, "--force",
                                    final_errors=ABSENCE_ERRORS)
        self.volume = Volume(name, source.size_bytes, name)
        self.start_load()

"""Hosts of each protocol, their gateways, and their record_load processes."""

import dataclasses
import itertools
import json
import os
import random
import socket
import subprocess
import tomllib
from pathlib import Path

from harness.client_processes import is_listening
from harness.cluster import BUILD_DIRECTORY
from harness.units import MIB
from harness.waiting import wait_until
from record_check.recorded_cluster import HOST_MACHINES, OPERATOR_MACHINE, get_time_us

PROTOCOLS = ("native", "nbd", "nvme", "iscsi")
SECTOR_SIZE = 512
EXTENT_SIZE = MIB // 2  # kExtentSectorCount of load/workload.cc.
DRAIN_TIMEOUT_SECONDS = 200
# The NVMe and iSCSI initiators have no flow control, and fused commands take two entries.
MAX_QUEUE_DEPTH = 60
ANY_LUN = 2**32 - 1  # kNoUnit of load/connection.h.
ABSENCE_ERRORS = ("not exist", "no snapshot", "no volume")


@dataclasses.dataclass(frozen=True)
class Volume:
    name: str
    size_bytes: int  # Of the recorded sectors.
    history: str  # Changes with each restore.


@dataclasses.dataclass(frozen=True)
class Host:
    name: str
    protocol: str

    def get_machine(self):
        return HOST_MACHINES[PROTOCOLS.index(self.protocol)]

    def get_initiator(self):
        return f"{'nqn' if self.protocol == 'nvme' else 'iqn'}.2027-01.test:{self.name}"


@dataclasses.dataclass
class Client:
    id: int
    host: Host
    volume: Volume
    process: subprocess.Popen
    record_path: Path

    def has_reply(self):
        with self.record_path.open() as record:
            return any(line.startswith("C ") for line in record)

    def wait_for_exit(self):
        exit_status = self.process.wait(DRAIN_TIMEOUT_SECONDS)
        assert exit_status == 0, f"client {self.id} of {self.volume} exited with {exit_status}"


def resolve_address(address):
    name, port = address.split(":")
    return f"{socket.gethostbyname(name)}:{port}"


class RecordingHosts:
    _client_ids = itertools.count(1)  # Two sites share one record.

    def __init__(self, cluster):
        self.cluster, self.options = cluster, cluster.options
        self.killed_client_ids = set()
        self._portals = {"nvme": {}, "iscsi": {}}  # The target of each address.
        self._random = random.Random(self.options.seed)

    def get_path(self, host, suffix):
        return self.cluster.directory / f"{host.name}.{suffix}"

    def get_created_size(self, size_bytes):
        """Return the size of a volume that holds size_bytes of recorded sectors."""
        return size_bytes + (size_bytes // EXTENT_SIZE + 2) * self.options.stride_mib * MIB

    def create_volume(self, volume, *options):
        self.cluster.repeat_command(
            "volume", "create", volume.name, "--size", self.get_created_size(volume.size_bytes),
            *options, *self.options.volume_option, final_errors=["exists"])

    def create_host(self, name, protocol):
        host = Host(name, protocol)
        options = {"nvme": ["--nqn", host.get_initiator(), "--allow-nqn-alone"],
                   "iscsi": ["--iqn", host.get_initiator()]}.get(protocol, [])
        path = self.get_path(host, "toml")
        self.cluster.get_view().run("host", "create", name, *options, "--output", path)
        if "[threads]" not in path.read_text():
            path.write_text(f'{path.read_text()}\n[threads]\nmode = "{self.options.threads}"\n')
        return host

    def start_gateway(self, host, volumes, *options):
        """Return the process once it listens. `attach` fails while a pool is offline."""
        socket_path = self.get_path(host, "sock")
        view = self.cluster.get_view(host.get_machine(), self.get_path(host, "toml"))
        command = view.make_command("attach", *(volume.name for volume in volumes),
                                    "--socket", socket_path, *options)

        def attempt_start():
            process = self.cluster.start_process(command, f"gateway-{host.name}")
            wait_until(lambda: process.poll() is not None or is_listening(socket_path),
                       f"the gateway of {host.name} listens or exits", DRAIN_TIMEOUT_SECONDS)
            return process if process.poll() is None else None

        return wait_until(attempt_start, f"the gateway of {host.name} starts",
                          DRAIN_TIMEOUT_SECONDS, interval=0.5)

    def list_paths(self, host, volume):
        if host.protocol == "iscsi":
            luns = self.cluster.query_json("iscsi", "list", "--host", host.name)["luns"]
            return [(portal, lun["target"], lun["lun"]) for lun in luns
                    if lun["volume"] == volume.name for portal in lun["portals"]]
        device = self.cluster.query_json("nvme", "device", volume.name)
        return [(address, device["nqn"], device["nsid"])
                for subsystem in self.cluster.query_json("nvme", "list")["subsystems"]
                if subsystem["nqn"] == device["nqn"] for address in subsystem["addresses"]]

    def write_paths(self, host, volume, is_mobile):
        """A mobile volume gets paths to all pools, whose static hosts have been started."""
        paths = self.list_paths(host, volume)
        portals = self._portals[host.protocol]
        portals |= {address: target for address, target, _ in paths}
        if is_mobile:
            paths = [(address, *(paths[0][1:] if host.protocol == "nvme" else (target, ANY_LUN)))
                     for address, target in portals.items()]
        path = self.get_path(host, "paths")
        path.write_text("".join(f"{resolve_address(address)} {target} {unit}\n"
                                for address, target, unit in paths))
        return path

    def start_client(self, host, volume, is_mobile=False, **load_options):
        generator, options = self._random, self.options
        if options.host_faults and generator.random() < 0.5:
            load_options |= {"request_timeout_ms": generator.choice([150, 600]),
                             "drop_period_ms": 4000}
        suffix = {"native": "toml", "nbd": "sock"}.get(host.protocol)
        target_path = (self.get_path(host, suffix) if suffix
                       else self.write_paths(host, volume, is_mobile))
        depth = options.depth or generator.choice([8, 16, 32])
        host_table = tomllib.loads(self.get_path(host, "toml").read_text())["host"]
        return self._start_load(host, volume, host.get_machine(), target_path, {
            "rate": max(5, int(options.rate * generator.choice([0.2, 0.5, 1, 2]))),
            "depth": depth if suffix else min(depth, MAX_QUEUE_DEPTH),
            "burst": generator.choice([1, 1, 8, 50]), "seed": generator.getrandbits(31),
            "is_closed_loop": options.closed_loop, "profile": options.profile,
            "phase_seconds": options.phase_seconds, **load_options,
        }, {**os.environ, "ISCSI_SECRET": host_table.get("iscsi_secret", "")})

    def scan_volume(self, volume, snapshot=""):
        """With snapshot, volume holds the contents of its history at that command."""
        self._start_load(Host("", "native"), volume, OPERATOR_MACHINE,
                         self.cluster.get_view().config_path,
                         {"profile": "scan", "is_read_only": True, "depth": 2,
                          "snapshot": snapshot}).wait_for_exit()

    def record_snapshot(self, name, *command):
        """Run the command that creates a snapshot or a clone. Return False if it lacks space."""
        start_us = get_time_us()
        refusals = ["would reserve"] * self.options.full_pool
        error = self.cluster.repeat_command(*command, final_errors=["exists", *refusals])
        self.cluster.append_event(f"snapshot {name} {start_us} {get_time_us()}")
        return "would reserve" not in error

    def _start_load(self, host, volume, machine, target_path, load_options, environment=None):
        client_id = next(self._client_ids)
        record_path = self.cluster.record_directory / f"{client_id}.record"
        argument = json.dumps({
            "record_path": str(record_path),
            "client_id": client_id, "history": volume.history, "volume": volume.name,
            "protocol": host.protocol, "host": host.name, "initiator": host.get_initiator(),
            "target_path": str(target_path), "sector_count": volume.size_bytes // SECTOR_SIZE,
            "stride_sectors": self.options.stride_mib * MIB // SECTOR_SIZE, **load_options})
        command = [*self.cluster.get_view(machine).command_prefix, BUILD_DIRECTORY / "record_load",
                   argument]
        process = self.cluster.start_process(command, "clients", environment)
        wait_until(record_path.exists, f"client {client_id} handles SIGTERM", interval=0.01)
        return Client(client_id, host, volume, process, record_path)


class SnapshotSet:
    """Keeps max_count snapshots, and scans each after its creation and before its deletion."""

    def __init__(self, hosts, generator, max_count):
        self.hosts, self.generator, self.max_count = hosts, generator, max_count
        self.volumes_by_name = {}

    def take_snapshot(self, name, volumes):
        if self.hosts.record_snapshot(name, "snapshot", "create", name,
                                      *(f"--volume={volume.name}" for volume in volumes)):
            self.volumes_by_name[name] = volumes
            self.scan_snapshot(name)
        if len(self.volumes_by_name) > self.max_count:
            self.delete_snapshot(self.choose_snapshot())

    def choose_snapshot(self):
        return self.generator.choice(list(self.volumes_by_name))

    def scan_snapshot(self, name):
        for volume in self.volumes_by_name[name]:
            self.hosts.scan_volume(dataclasses.replace(volume, name=f"{volume.name}@{name}"), name)

    def delete_snapshot(self, name):
        self.scan_snapshot(name)
        self.hosts.cluster.repeat_command(
            "snapshot", "delete", name,
            *(f"--volume={volume.name}" for volume in self.volumes_by_name.pop(name)),
            final_errors=ABSENCE_ERRORS)

    def scan_snapshots(self):
        for name in self.volumes_by_name:
            self.scan_snapshot(name)

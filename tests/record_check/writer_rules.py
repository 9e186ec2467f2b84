"""Applies random operator and host actions to two volumes, and checks the writer rules of
docs/security.md and docs/hosts.md from what reconnecting NBD clients see. See README.md."""

import argparse
import collections
import contextlib
import dataclasses
import itertools
import random
import signal
import subprocess
import time
from pathlib import Path

import nbd

from harness.client_processes import is_listening, start_process
from harness.cluster import BUILD_DIRECTORY, CONTROLLERS, POOL, Cluster
from harness.hosts import register_host
from harness.machines import make_machine
from harness.nvme_initiator import SECTOR_SIZE, SUCCESS, WRITE, NvmeInitiator
from harness.reproducer import run_script, start_cluster
from harness.waiting import wait_until

VOLUMES = ("data", "log")
HOSTS = ("db0", "db1", "nvme0")
# The machine and the host of each socket. None stands for the cluster file.
SOCKETS = (("m0", "db0"), ("m0", "db0"), ("m0", None), ("m1", "db0"), ("m1", "db1"))
SETTINGS = {"detection.host_timeout": "500ms", "giveback.automatic": "false"}
DUPLICATES_OPTION = "--allow-duplicate-writes"


class RuleViolation(Exception):
    pass


@dataclasses.dataclass(eq=False)
class Contents:
    """A volume until it is restored or deleted. Each write replaces the token in sector 0."""

    token: bytes = b""
    snapshot: tuple = ()  # The name and the token.
    is_shared: bool = False
    sharing_hosts: set = dataclasses.field(default_factory=set)
    writes: list = dataclasses.field(default_factory=list)  # The writer, and is_shared at the time.


@dataclasses.dataclass(eq=False)
class Client:
    """Like QEMU, it reconnects, and may resend a write, until it has sent NBD_CMD_DISC."""

    export: str
    contents: Contents = None
    handle: object = None
    gateway: subprocess.Popen = None  # The last one that it has read from.
    write_count: int = None  # Of its contents, after its first writable connection or last write.
    submitted_write: tuple = ()  # The token and the cookie, while its gateway is paused.


@dataclasses.dataclass(eq=False)
class Socket:
    path: Path
    machine: str
    host: str
    process: subprocess.Popen = None
    is_paused: bool = False
    has_accepted_duplicates: bool = False
    volumes: list = dataclasses.field(default_factory=list)
    options: list = dataclasses.field(default_factory=list)
    clients: list = dataclasses.field(default_factory=list)
    # It has written these, and nothing has happened since that may take them from it.
    held_volumes: set = dataclasses.field(default_factory=set)

    def is_serving(self):
        return self.process is not None and not self.is_paused


class WriterActions:
    """Each do_* method is one action."""

    def __init__(self, stack, cluster: Cluster, seed):
        self.stack, self.cluster, self.random = stack, cluster, random.Random(seed)
        self.numbers, self.counts = itertools.count(), collections.Counter()
        self.host_files = {name: register_host(cluster, name).host_file for name in HOSTS[:2]}
        self.initiator = NvmeInitiator(cluster, HOSTS[2])
        self.machines = {name: make_machine(cluster, name) for name in ("m0", "m1")}
        self.sockets = [Socket(cluster.directory.parent / f"s{index}.sock", *entry)
                        for index, entry in enumerate(SOCKETS)]
        self.contents = {}
        for volume in VOLUMES:
            self.create_volume(volume)

    def log(self, text):
        print(f"{time.strftime('%T')} {text}")

    def choose_socket(self, predicate):
        return self.random.choice(list(filter(predicate, self.sockets)) or [None])

    def is_chosen(self, probability):
        return self.random.random() < probability

    def make_token(self):
        return f"token{next(self.numbers)}".encode()

    def get_view(self, machine, host):
        return dataclasses.replace(self.machines[machine], host_file=self.host_files.get(host))

    def attempt_command(self, *arguments, disturbs=None):
        """A success may take the volume `disturbs` from its writers."""
        result = self.cluster.run(*arguments, expected_status=None)
        self.log(f"{' '.join(map(str, arguments))}: {result.stderr.strip() or 'done'}")
        if result.returncode == 0:
            self.forget_holders([disturbs])
        return result.returncode == 0

    def forget_holders(self, volumes, predicate=lambda socket: True):
        for socket in filter(predicate, self.sockets):
            socket.held_volumes -= set(volumes)

    def create_volume(self, volume):
        self.cluster.create_volume(volume, "1M")
        contents = self.contents[volume] = Contents()
        for host in HOSTS:
            self.cluster.run("volume", "map", volume, host)
        assert self.write_through_library(volume, "m0", None)
        contents.snapshot = (f"s{next(self.numbers)}", contents.token)
        self.cluster.run("snapshot", "create", contents.snapshot[0], "--volume", volume)

    def add_write(self, contents, writer, token, accepts_duplicates):
        if contents.is_shared and not accepts_duplicates:
            raise RuleViolation(f"a shared volume was written without {DUPLICATES_OPTION}")
        contents.token = token
        contents.writes.append((writer, contents.is_shared))

    def write_through_library(self, volume, machine, host):
        token, view = self.make_token(), self.get_view(machine, host)
        result = subprocess.run([*view.command_prefix, BUILD_DIRECTORY / "append_records",
                                 view.config_path, volume], input=token, capture_output=True)
        self.log(f"library of {host}@{machine} writes {token} to {volume}: "
                 f"{result.stderr or 'done'}")
        if b"stored record" in result.stdout:
            self.add_write(self.contents[volume], "library", token, accepts_duplicates=True)
        self.forget_holders([volume], lambda socket: not socket.is_serving())
        return result.returncode == 0

    def start_gateway(self, socket, *single_options):
        log_path = socket.path.with_suffix(".log")
        options = [*socket.options, *single_options]
        with log_path.open("w") as log_file:
            process = start_process(self.stack, self.get_view(socket.machine, socket.host)
                                    .make_command("attach", *socket.volumes, "--socket",
                                                  socket.path, *options), stderr=log_file)
        wait_until(lambda: process.poll() is not None or is_listening(socket.path),
                   f"the gateway on {socket.path} listens or exits", interval=0.01)
        socket.process = process if process.poll() is None else None
        self.log(f"attach {socket.volumes} {options} on {socket.path.name}: "
                 f"{'done' if socket.process else log_path.read_text().strip()}")
        self.counts["served attach" if socket.process else "refused attach"] += 1
        if "--read-only" not in options:
            self.forget_holders(socket.volumes, lambda other: other is not socket and (
                "--force" in options or not other.is_serving()))

    def stop_gateway(self, socket, signal_number):
        self.log(f"{signal_number.name} to {socket.path.name}")
        socket.process.send_signal(signal_number)
        socket.process.wait()
        socket.process, socket.is_paused = None, False
        for client in socket.clients:
            client.handle, client.submitted_write = None, ()

    def get_volume(self, socket, client):
        return client.export or socket.volumes[0]

    def read_token(self, socket, client):
        """Return whether the client could connect and read."""
        try:
            if client.handle is None:
                handle = nbd.NBD()
                handle.set_strict_mode(0)
                handle.connect_uri(f"nbd+unix:///{client.export}?socket={socket.path}")
                client.handle = handle
            token = client.handle.pread(SECTOR_SIZE, 0).rstrip(b"\0")
        except nbd.Error as error:
            self.refuse_request(socket, client, error)
            return False
        current = self.contents[self.get_volume(socket, client)]
        client.contents = client.contents or current
        if client.write_count is None and not client.handle.is_read_only():
            client.write_count = len(client.contents.writes)
        is_new_gateway, client.gateway = client.gateway is not socket.process, socket.process
        # A running gateway reads the restored contents, and only its writes are fenced.
        if token != (client.contents if is_new_gateway else current).token:
            raise RuleViolation(f"export '{client.export}' of {socket.path.name} returned {token}, "
                                f"and its volume holds {client.contents.token}")
        return True

    def refuse_request(self, socket, client, error):
        self.log(f"export '{client.export}' of {socket.path.name}: {error}")
        self.counts["refused request"] += 1
        is_exported = client.export in socket.volumes if client.export else len(socket.volumes) == 1
        if is_exported and self.get_volume(socket, client) in socket.held_volumes:
            raise RuleViolation(f"the holder on {socket.path.name} got an error: {error}")

    def complete_write(self, socket, client):
        (token, cookie), client.submitted_write = client.submitted_write, ()
        try:
            while not client.handle.aio_command_completed(cookie):
                client.handle.poll(-1)
        except nbd.Error as error:
            return self.refuse_request(socket, client, error)
        volume, contents = self.get_volume(socket, client), client.contents
        self.log(f"export '{client.export}' of {socket.path.name} has written {token}")
        if contents is not self.contents[volume]:
            raise RuleViolation(f"a client of {socket.path.name} wrote a changed volume")
        accepts_duplicates = (socket.host in contents.sharing_hosts if socket.host
                              else DUPLICATES_OPTION in socket.options)
        socket.has_accepted_duplicates |= accepts_duplicates
        for writer, was_shared in contents.writes[client.write_count:]:
            if writer is not socket and not (was_shared and socket.has_accepted_duplicates):
                raise RuleViolation(f"a client of {socket.path.name} wrote before and after "
                                    f"{getattr(writer, 'path', writer)}, with {was_shared=}")
        self.add_write(contents, socket, token, accepts_duplicates)
        client.write_count = len(contents.writes)
        socket.held_volumes.add(volume)
        self.counts["NBD write"] += 1

    def submit_write(self, client):
        token = self.make_token()
        client.submitted_write = token, client.handle.aio_pwrite(token.ljust(SECTOR_SIZE, b"\0"), 0)

    def use_clients(self, socket):
        for client in socket.clients:
            if self.read_token(socket, client):
                self.submit_write(client)
                self.complete_write(socket, client)

    def do_attach(self):
        if not (socket := self.choose_socket(lambda socket: socket.process is None)):
            return
        if not socket.volumes or self.is_chosen(0.3):
            socket.volumes = self.random.sample(VOLUMES, self.random.choice([1, 1, 2]))
            socket.options = (["--read-only"] * self.is_chosen(0.15)
                              + [DUPLICATES_OPTION] * (not socket.host and self.is_chosen(0.5)))
            socket.held_volumes.clear()
        options = ["--force"] * ("--read-only" not in socket.options and self.is_chosen(0.4))
        if self.is_chosen(0.3):
            options.append("--reset")
            socket.clients.clear()
            socket.has_accepted_duplicates = False
        # A shared volume refuses --force.
        is_entitled = socket.held_volumes == set(socket.volumes) and "--force" not in options
        self.start_gateway(socket, *options)
        if socket.process:
            self.add_client(socket)
        elif is_entitled:
            raise RuleViolation(f"the holder on {socket.path.name} could not restart")

    def add_client(self, socket):
        if len(socket.clients) < 3:
            socket.clients.append(Client(self.random.choice([*socket.volumes, ""])))
        self.use_clients(socket)

    def do_use_socket(self):
        if socket := self.choose_socket(Socket.is_serving):
            self.add_client(socket)

    def do_disconnect_clients(self):
        if socket := self.choose_socket(Socket.is_serving):
            is_orderly = self.is_chosen(0.5)
            self.log(f"the clients of {socket.path.name} close, is_orderly={is_orderly}")
            for client in [client for client in socket.clients if client.handle]:
                if is_orderly:
                    client.handle.shutdown()
                    socket.clients.remove(client)
                client.handle = None

    def do_stop_gateway(self):
        if socket := self.choose_socket(lambda socket: socket.process):
            self.stop_gateway(socket, signal.SIGKILL if socket.is_paused
                              else self.random.choice([signal.SIGKILL, signal.SIGTERM]))

    def do_pause_gateway(self):
        if socket := self.choose_socket(Socket.is_serving):
            clients = [client for client in socket.clients if self.read_token(socket, client)]
            self.log(f"pause {socket.path.name}")
            socket.process.send_signal(signal.SIGSTOP)
            wait_until(lambda: all(
                path.read_text().rpartition(")")[2].split()[0] == "T"
                for path in Path(f"/proc/{socket.process.pid}/task").glob("*/stat")
                if "(iou-" not in path.read_text()), "the gateway has stopped", interval=0.01)
            socket.is_paused = True
            for client in clients[:1]:
                self.submit_write(client)

    def do_resume_gateway(self):
        if socket := self.choose_socket(lambda socket: socket.is_paused):
            self.log(f"resume {socket.path.name}")
            socket.process.send_signal(signal.SIGCONT)
            socket.is_paused = False
            for client in socket.clients:
                if client.submitted_write:
                    self.complete_write(socket, client)

    def do_reboot(self):
        machine = self.random.choice(list(self.machines))
        self.log(f"reboot {machine}")
        for socket in self.sockets:
            if socket.machine == machine and socket.process:
                self.stop_gateway(socket, signal.SIGKILL)
        self.machines[machine] = make_machine(self.cluster, machine)

    def do_library_write(self):
        self.counts["library write"] += self.write_through_library(
            self.random.choice(VOLUMES), *self.random.choice(SOCKETS))

    def do_nvme_write(self):
        volume, token = self.random.choice(VOLUMES), self.make_token()
        if self.is_chosen(0.3):
            self.attempt_command("volume", "claim", volume, "--host", HOSTS[2], disturbs=volume)
        device = self.cluster.run_json("nvme", "device", volume)
        path = self.initiator.connect_path(self.cluster.get_pool(POOL)["current_owner"])
        status = path.wait_for_response(path.submit_block_command(
            WRITE, device["nsid"], token.ljust(SECTOR_SIZE, b"\0"))).status
        self.log(f"NVMe writes {token} to {volume}: status {status:#x}")
        if status == SUCCESS:
            contents = self.contents[volume]
            self.add_write(contents, "NVMe", token, HOSTS[2] in contents.sharing_hosts)
            self.counts["NVMe write"] += 1
        self.forget_holders([volume], lambda socket: not socket.is_serving())
        path.disconnect()

    def do_change_mapping(self):
        volume, host = self.random.choice(VOLUMES), self.random.choice(HOSTS)
        if self.is_chosen(0.3):
            if self.attempt_command("volume", "unmap", volume, host, disturbs=volume):
                self.contents[volume].sharing_hosts.discard(host)
        self.map_volume(volume, host)

    def map_volume(self, volume, host):
        command = ("volume", "map", volume, host)
        sharing_hosts = self.contents[volume].sharing_hosts
        if self.is_chosen(0.3) and self.attempt_command(*command, disturbs=volume):
            sharing_hosts.discard(host)
        elif self.attempt_command(*command, DUPLICATES_OPTION, disturbs=volume):
            sharing_hosts.add(host)

    def do_change_sharing(self):
        volume = self.random.choice(VOLUMES)
        contents = self.contents[volume]
        if not contents.is_shared:
            self.map_volume(volume, HOSTS[2])
        if self.attempt_command("volume", "unshare" if contents.is_shared else "share", volume,
                                disturbs=volume):
            contents.is_shared = not contents.is_shared
            for host in HOSTS * contents.is_shared:
                self.map_volume(volume, host)

    def do_release(self):
        volume = self.random.choice(VOLUMES)
        self.attempt_command("volume", "release", volume, disturbs=volume)

    def do_unfence(self):
        volume = self.random.choice(VOLUMES)
        for name in self.cluster.run_json("volume", "show", volume)["fences"]:
            self.attempt_command("volume", "unfence", volume, name)

    def do_restore(self):
        volume = self.random.choice(VOLUMES)
        contents = self.contents[volume]
        if self.attempt_command("snapshot", "restore", f"{volume}@{contents.snapshot[0]}", "--yes",
                                *["--force"] * self.is_chosen(0.5), disturbs=volume):
            self.contents[volume] = dataclasses.replace(contents, token=contents.snapshot[1],
                                                        writes=[])
            contents.token = None

    def do_recreate(self):
        volume = self.random.choice(VOLUMES)
        if not self.attempt_command("volume", "delete", volume,
                                    *["--force"] * self.is_chosen(0.5), disturbs=volume):
            return
        if self.is_chosen(0.5):
            assert self.attempt_command("volume", "undelete", volume)
        else:
            self.create_volume(volume)

    def do_replace_controller(self):
        owner = self.cluster.get_pool(POOL)["current_owner"]
        self.log(f"crash {owner}")
        self.cluster.run_dev("kill", owner)
        self.cluster.wait_for_pools(current_owner=CONTROLLERS[1 - CONTROLLERS.index(owner)],
                                    state="online")
        self.cluster.run_dev("start", owner)
        self.cluster.wait_for_pools(mirror_state="in_sync", takeover_possible=True)

    def run_actions(self, seconds):
        weights = {name: 1 for name in dir(self) if name.startswith("do_")} | {
            "do_attach": 12, "do_use_socket": 6, "do_stop_gateway": 9, "do_unfence": 4,
            "do_resume_gateway": 2, "do_library_write": 2, "do_disconnect_clients": 2}
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            getattr(self, self.random.choices(list(weights), list(weights.values()))[0])()
            self.counts["action"] += 1


def run_case():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120)
    options = parser.parse_args()
    with start_cluster(settings=SETTINGS) as cluster, contextlib.ExitStack() as stack:
        actions = WriterActions(stack, cluster, options.seed)
        try:
            actions.run_actions(options.seconds)
        except RuleViolation as violation:
            return True, f"{violation}, after {dict(actions.counts)}"
        return False, str(dict(actions.counts))


if __name__ == "__main__":
    run_script(run_case)

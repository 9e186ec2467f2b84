"""A cluster with TLS, whose machines each have their own network namespace and boot ID."""

import ctypes
import itertools
import os
import secrets
import signal
import subprocess
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import BINARY, Cluster
from harness.fixtures import CRASH_PATTERN
from harness.journal_loss import list_controllers
from harness.network import Network, Subnet
from harness.redundancy import is_redundant
from harness.waiting import poll_until
from record_check.recorded_cluster import HOST_MACHINES, OPERATOR_MACHINE, RecordedCluster

PR_SET_CHILD_SUBREAPER = 36
STATE_INDEX, PARENT_INDEX, EXIT_CODE_INDEX = 0, 1, 49  # In /proc/PID/stat, after the name.


def list_watchdogs(controllers):
    return [f"{controller}-watchdog" for controller in controllers]


class FaultNetwork(Network):
    """Its faults end independently. Each method returns the function that ends its fault."""

    table_numbers = itertools.count()

    def cut_routes(self, routes, subnets=tuple(Subnet), condition=""):
        """routes holds pairs of sources and destinations."""
        table = f"fault{next(self.table_numbers)}"
        self._change_rules(
            f"add table bridge {table}",
            f"add chain bridge {table} forward {{ type filter hook forward priority 0; }}",
            *(self._format_rule(*route, subnet, condition).replace("faults", table)
              for route in routes for subnet in subnets))
        return lambda: self._change_rules(f"delete table bridge {table}")

    def reset_connections(self, machine, peer_address):
        def run_nft(*lines):
            self.machines[machine].run("/usr/sbin/nft", "-f", "-", input_text="\n".join(lines))

        table = f"ip reset{next(self.table_numbers)}"
        run_nft(f"add table {table}",
                f"add chain {table} input {{ type filter hook input priority 0; }}",
                f"add rule {table} input ip saddr {peer_address} meta l4proto tcp "
                "reject with tcp reset")
        return lambda: run_nft(f"delete table {table}")


class IsolatedCluster(RecordedCluster):
    """With first_site, it is a further cluster of one pair in the network of that one."""

    def __init__(self, directory, options, first_site=None):
        super().__init__(directory, options, first_site)
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)  # Keeps the exit statuses.
        self.is_first_site, self.config_lock = first_site is None, threading.Lock()
        all_pairs = [f"pair{index}" for index in range(options.pairs + options.replication)]
        self.pairs = all_pairs[options.pairs:] if first_site else all_pairs[:options.pairs]
        self.controllers = [name for pair in self.pairs for name in list_controllers(pair)]
        self.shelves = [name for pair in self.pairs for name in self.list_shelves(pair)]
        self.pools = [f"{name}-pool0" for name in self.controllers]
        self.binaries = dict.fromkeys(self.controllers[1::2], options.partner_binary or BINARY)
        self.all_controllers = [name for pair in all_pairs for name in list_controllers(pair)]
        self.network = first_site.network if first_site else FaultNetwork([
            *self.all_controllers,
            *(name for pair in all_pairs for name in self.list_shelves(pair)),
            *HOST_MACHINES, OPERATOR_MACHINE])

    def __exit__(self, *exception_info):
        self.kill_processes()
        if self.is_first_site:
            self.network.close()

    def list_shelves(self, pair):
        return [f"{pair}-shelf{index}" for index in range(self.options.shelves)]

    def get_view(self, machine=OPERATOR_MACHINE, host_file=None):
        return Cluster(self.directory, binary=self.binaries.get(machine, BINARY),
                       command_prefix=self.network.machines[machine].command_prefix,
                       host_file=host_file, compression=None)

    def format_pair(self, pair):
        get_address = self.network.get_address
        yield from ("[[pairs]]", f'name = "{pair}"',
                    f'journal_size = "{self.options.journal_size}"')
        for name in list_controllers(pair):
            address = get_address(name)
            yield from ("[[pairs.controllers]]", f'name = "{name}"', f'address = "{address}:7000"',
                        f'link_address = "{get_address(name, Subnet.LINK)}:7100"',
                        f'nvme_address = "{address}:4420"', f'iscsi_address = "{address}:3260"')
            yield from ("[[pairs.pools]]", f'name = "{name}-pool0"', f'home_owner = "{name}"',
                        f'capacity = "{self.options.capacity}"')
            if "shelf_retirement" in (self.options.faults or ()):  # Fewer shelves must suffice.
                yield f'data_disk_size = "{self.options.capacity}"'
        for name in self.list_shelves(pair):
            yield from ("[[pairs.shelves]]", f'name = "{name}"',
                        f'address = "{get_address(name)}:7000"')

    def create_pools(self, settings):
        """settings holds TOML values by key."""
        for name in ("secret", "key"):
            (self.directory / name).touch(mode=0o600)
            (self.directory / name).write_text(secrets.token_hex())
        address = self.network.get_address(OPERATOR_MACHINE)
        port = 7500 if self.is_first_site else 7600
        (self.directory / "cluster.toml").write_text("\n".join([
            "version = 1", f'uuid = "{uuid.uuid4()}"', 'secret_file = "secret"', 'key_file = "key"',
            *(f"{key} = {value}" for key, value in settings.items()),
            "[[managers]]", 'name = "manager"', f'address = "{address}:{port}"',
            "[[etcd]]", 'name = "etcd"', f'address = "{address}:{port + 10}"',
            *(line for pair in self.pairs for line in self.format_pair(pair)), ""]))
        self.get_view().run("certificates", "create")
        other_machines = [*HOST_MACHINES, OPERATOR_MACHINE] * self.is_first_site
        for name in (*self.controllers, *self.shelves, *other_machines):
            subprocess.run([*self.network.machines[name].command_prefix, "mount", "--bind",
                            self.renew_boot_id(name), "/proc/sys/kernel/random/boot_id"],
                           check=True)
        self.start_nodes(*self.controllers, *self.shelves, "etcd", "manager")
        self.get_view().run("pool", "create", *self.pairs)
        self.start_nodes(*list_watchdogs(self.controllers))
        assert all(self.poll_redundancy(pair) for pair in self.pairs), "a new pair is degraded"

    def set_journal_size(self, pair, size):
        self.log(f"the journal_size of {pair} is {size}")
        with self.config_lock:
            self.get_view().edit_config(f'^(name = "{pair}"\njournal_size = ).*', rf'\1"{size}"')

    def renew_boot_id(self, machine):
        path = self.directory / f"{machine}.boot_id"
        path.write_text(f"{uuid.uuid4()}\n")
        return path

    def start_nodes(self, *nodes):
        def start_node(node):
            machine = node.removesuffix("-watchdog") if "pair" in node else OPERATOR_MACHINE
            if error := self.get_view(machine).run_dev("start", node, expected_status=None).stderr:
                self.log(f"dev start {node}: {error}")

        with ThreadPoolExecutor(len(nodes)) as executor:
            list(executor.map(start_node, nodes))

    def control_nodes(self, subcommand, *arguments):
        """Run `dev kill`, `dev pause`, `dev resume` or `dev throttle`."""
        self.attempt_command("dev", subcommand, self.directory, *arguments)

    def send_signal(self, node, signal_number):
        """Faster than control_nodes(). Does nothing unless the node runs."""
        try:
            process_id = self.get_view().get_process_id(node)
            if str(self.directory) in Path(f"/proc/{process_id}/cmdline").read_text():
                os.kill(process_id, signal_number)
        except (OSError, ValueError):
            pass

    def poll_redundancy(self, pair):
        def is_pair_redundant():
            status = self.query_json("status")
            status = {key: [entry for entry in status[key] if entry["name"].startswith(pair)]
                      for key in ("controllers", "shelves", "pools")}
            for pool in status["pools"]:
                pool["handover_veto"] = ""  # A host that drops its connections causes one.
            return is_redundant(status) and not any(
                pool["failed_disk_count"] for pool in status["pools"])

        return poll_until(is_pair_redundant, self.options.recovery_timeout, interval=0.3)

    def check_disks(self):
        """Kill the controllers, and run `pairstore check`."""
        self.control_nodes("kill", *list_watchdogs(self.controllers))
        self.control_nodes("kill", *self.controllers)
        self.get_view().run("check")

    def find_crashes(self):
        """Return the log lines of crashes, and the processes that a fault signal has ended."""
        crashes = [f"{name}: {line}" for name, log in self.get_view().read_logs().items()
                   for line in log.splitlines() if CRASH_PATTERN.search(line)]
        signals = {process.pid: -(process.poll() or 0) for process in self.processes}
        for path in Path("/proc").glob("[0-9]*/stat"):
            try:
                fields = path.read_text().rpartition(")")[2].split()
            except OSError:
                continue
            if fields[STATE_INDEX] == "Z" and int(fields[PARENT_INDEX]) == os.getpid():
                signals[int(path.parent.name)] = int(fields[EXIT_CODE_INDEX]) & 0x7F
        return crashes + [f"process {process_id} ended with signal {number}"
                          for process_id, number in signals.items()
                          if number > 0 and number not in (signal.SIGKILL, signal.SIGTERM)]

    def kill_processes(self):
        super().kill_processes()
        self.control_nodes("kill", *list_watchdogs(self.controllers))
        self.control_nodes("kill", *self.controllers, *self.shelves, "etcd", "manager")

"""The faults of one pair. Each inject_* method starts one, and returns a function that ends it."""

import contextlib
import functools
import os
import random
import secrets
import shutil
import signal
import subprocess
import threading
import time

from harness.journal_loss import list_controllers
from harness.network import Subnet, change_queue
from harness.units import BLOCK_SIZE, MIB
from harness.waiting import poll_until
from record_check.isolated_cluster import list_watchdogs
from record_check.recorded_cluster import HOST_MACHINES

LOSS_PERCENTAGES = (2, 20, 30, 50, 70)
JOURNAL_SIZES = ("8M", "16M", "24M", "32M", "64M")
RESIZE_INTERRUPTIONS = ("controller_crash", "double_crash", "controller_power_loss", "power_loss",
                        "machine_hang", "controller_isolation", "link_cut", "shelf_crash")


def repeat_step(step, seed):
    """Call step(generator) in a thread, until the returned function is called."""
    is_ended, generator = threading.Event(), random.Random(seed)

    def run_steps():
        while not is_ended.is_set():
            step(generator)

    thread = threading.Thread(target=run_steps)
    thread.start()
    return lambda: (is_ended.set(), thread.join())


class PairFaults:
    def __init__(self, cluster, pair):
        self.cluster, self.pair = cluster, pair
        self.random = random.Random(f"{cluster.options.seed} {pair}")
        self.is_overlapping = cluster.options.mode == "overlap"
        self.controllers, self.shelves = list_controllers(pair), cluster.list_shelves(pair)
        self.old_journals, self.command_threads = {}, []
        self.final_steps = {}  # By subject. They need every node, so they follow the round.

    def choose_controller(self):
        return self.random.choice(self.controllers)

    def choose_shelf(self):
        return self.random.choice(self.shelves)

    def choose_isolation(self, machine=None):
        machine = machine or self.choose_controller()
        return [machine], [name for name in self.cluster.network.machines if name != machine]

    def choose_route(self):
        controller, partner = self.random.sample(self.controllers, 2)
        return self.random.choice([
            self.choose_isolation(controller), ([controller], [partner]),
            ([controller], self.shelves), ([controller], HOST_MACHINES),
            ([self.choose_shelf()], self.controllers),
            ([controller], [self.random.choice(HOST_MACHINES[:2])])])

    def choose_loss(self):
        return f"numgen random mod 100 < {self.random.choice(LOSS_PERCENTAGES)}"

    def choose_directions(self, side, other_side):
        routes = [(side, other_side), (other_side, side)]
        return self.random.choice([routes, routes, routes[:1], routes[1:]])

    def cut_routes(self, side, other_side, subnets=tuple(Subnet), condition=""):
        routes = self.choose_directions(side, other_side)
        self.cluster.log(f"cut {routes} {[subnet.name for subnet in subnets]} {condition}")
        return self.cluster.network.cut_routes(routes, subnets, condition)

    def kill_nodes(self, *nodes):
        self.cluster.control_nodes("kill", *nodes)
        return lambda: self.cluster.start_nodes(*nodes)

    def pause_nodes(self, *nodes):
        self.cluster.control_nodes("pause", *nodes)
        return lambda: self.cluster.control_nodes("resume", *nodes)

    def throttle_shelves(self, shelves, rates):
        self.cluster.control_nodes("throttle", *shelves, "--rate", self.random.choice(rates))
        return lambda: self.cluster.control_nodes("throttle", *shelves, "--rate",
                                                  self.cluster.options.throttle)

    def start_command(self, *arguments):
        thread = threading.Thread(target=self.cluster.attempt_command,
                                  args=(*arguments, "--timeout", "20s"))
        thread.start()
        self.command_threads.append(thread)
        return lambda: thread.join(3 if self.is_overlapping else None)

    def get_journal_path(self, controller):
        return self.cluster.directory / controller / "journal"

    def save_journals(self):
        self.old_journals = {name: self.get_journal_path(name).read_bytes()
                             for name in self.controllers}

    def revert_journal_pages(self, controller):
        """Keep all, none or a random part of the pages that have changed since save_journals()."""
        old_contents, fraction = self.old_journals[controller], self.random.choice([0, .02, .5, 1])
        self.cluster.log(f"{controller} loses {fraction} of its journal pages")
        with (contextlib.suppress(FileNotFoundError),
              self.get_journal_path(controller).open("r+b") as file):
            if (size := file.seek(0, os.SEEK_END)) != len(old_contents):  # It has been resized.
                old_contents = bytes(size)
            for offset in range(0, len(old_contents), BLOCK_SIZE):
                is_header = offset % (len(old_contents) // len(self.controllers)) == 0
                if self.random.random() < fraction and not is_header:
                    file.seek(offset)
                    file.write(old_contents[offset:offset + BLOCK_SIZE])

    def cut_power(self, machines):
        controllers = [name for name in machines if name in self.controllers]
        nodes = [*list_watchdogs(controllers), *machines]
        self.pause_nodes(*nodes)
        end_fault = self.kill_nodes(*nodes)
        for machine in machines:
            self.cluster.renew_boot_id(machine)
        for controller in controllers:
            self.revert_journal_pages(controller)
        return end_fault

    def overwrite_bytes(self, path, first_offset, count, length):
        self.cluster.log(f"corrupt {path}")
        with path.open("r+b") as file:
            for _ in range(count):
                file.seek(self.random.randrange(first_offset, path.stat().st_size - length))
                file.write(self.random.randbytes(length))

    def add_final_command(self, *arguments, final_errors=()):
        self.final_steps[arguments] = functools.partial(self.cluster.repeat_command, *arguments,
                                                        final_errors=final_errors)

    def run_final_steps(self):
        while self.final_steps and self.command_threads:
            self.command_threads.pop().join()
        for subject in list(self.final_steps):
            self.final_steps.pop(subject)()

    def inject_controller_crash(self):
        return self.kill_nodes(self.choose_controller())

    def inject_double_crash(self):
        return self.kill_nodes(*self.controllers)

    def inject_controller_hang(self):
        return self.pause_nodes(self.choose_controller())

    def inject_machine_hang(self):
        controller = self.choose_controller()
        return self.pause_nodes(f"{controller}-watchdog", controller)

    def inject_watchdog_crash(self):
        return self.kill_nodes(f"{self.choose_controller()}-watchdog")

    def inject_manager_failure(self):
        stop_nodes = self.random.choice([self.kill_nodes, self.pause_nodes])
        return stop_nodes(self.random.choice(["manager", "etcd"]))

    def inject_controller_power_loss(self):
        return self.cut_power([self.choose_controller()])

    def inject_power_loss(self):
        return self.cut_power(
            self.random.sample(self.controllers + self.shelves, self.random.randint(2, 5)))

    def inject_rolling_failure(self):
        end_cut = self.inject_link_cut()
        time.sleep(self.random.choice([0.2, 0.5, 2, 5]))
        end_power_loss = self.inject_controller_power_loss()
        return lambda: (end_cut(), end_power_loss())

    def inject_empty_controller(self):
        controller = self.choose_controller()
        end_fault = self.kill_nodes(f"{controller}-watchdog", controller)
        shutil.rmtree(self.cluster.directory / controller)
        return end_fault

    def inject_shelf_crash(self):
        return self.kill_nodes(self.choose_shelf())

    def inject_shelf_hang(self):
        return self.pause_nodes(self.choose_shelf())

    def inject_empty_shelf(self):
        shelf = self.choose_shelf()
        end_fault = self.kill_nodes(shelf)
        shutil.rmtree(self.cluster.directory / shelf)
        return end_fault

    def inject_slow_shelf(self):
        return self.throttle_shelves([self.choose_shelf()], ["64K", "1M"])

    def inject_slow_shelves(self):
        return self.throttle_shelves(self.shelves, ["256K", "2M", "4M"])

    def inject_disk_replacement(self):
        shelf = self.choose_shelf()
        path = self.random.choice(sorted((self.cluster.directory / shelf).glob("*-data*.disk")))
        if not self.cluster.attempt_command("disk", "fail", f"{shelf}/{path.stem}"):
            path.unlink()
            # A shelf that restarts creates the deleted file, which is rebuilt without a command.
            self.add_final_command("disk", "replace", f"{shelf}/{path.stem}",
                                   final_errors=["is in service"])
        return lambda: None

    def inject_disk_corruption(self):
        """Always of the same shelf, so that parity covers it while no other shelf loses data."""
        for path in (self.cluster.directory / self.shelves[0]).glob("*-data*.disk"):
            self.overwrite_bytes(path, MIB, count=300, length=16)
        return lambda: None

    def inject_journal_corruption(self):
        self.overwrite_bytes(self.get_journal_path(self.choose_controller()), 0,
                             count=self.random.choice([20, 300]), length=1)
        return lambda: None

    def inject_local_log_corruption(self):
        """Always of the same controller, so that the other one keeps a copy."""
        for path in (self.cluster.directory / self.controllers[0]).glob("*-pool0.log"):
            self.overwrite_bytes(path, 0, count=self.random.choice([20, 3000]), length=1)
        return lambda: None

    def inject_controller_isolation(self):
        return self.cut_routes(*self.choose_isolation())

    def inject_shelf_isolation(self):
        return self.cut_routes(*self.choose_isolation(self.choose_shelf()))

    def inject_main_network_cut(self):
        return self.cut_routes(*self.choose_isolation(), [Subnet.MAIN])

    def inject_link_cut(self):
        return self.cut_routes(self.controllers[:1], self.controllers[1:],
                               self.random.choice([[Subnet.LINK], list(Subnet)]))

    def inject_other_pairs_cut(self):
        """Interrupts moves and replication."""
        others = [name for name in self.cluster.all_controllers if name not in self.controllers]
        return self.cut_routes(self.controllers, others) if others else lambda: None

    def inject_shelf_network_cut(self):
        shelves = self.random.sample(self.shelves, self.random.randint(1, len(self.shelves)))
        return self.cut_routes([self.choose_controller()], shelves)

    def inject_host_network_cut(self):
        return self.cut_routes([self.choose_controller()], HOST_MACHINES)

    def inject_one_host_cut(self):
        return self.cut_routes([self.choose_controller()], [self.random.choice(HOST_MACHINES[:2])])

    def inject_packet_loss(self):
        return self.cut_routes(*self.choose_isolation(), condition=self.choose_loss())

    def inject_route_packet_loss(self):
        subnets = self.random.choice([[Subnet.MAIN], list(Subnet)])
        return self.cut_routes(*self.choose_route(), subnets, self.choose_loss())

    def inject_large_packet_loss(self):
        return self.cut_routes(*self.choose_route(), condition="ip length > 1400")

    def inject_slow_network(self):
        machine = self.random.choice(self.controllers + self.shelves)
        bytes_per_second = self.random.choice([40_000, 250_000, 1_250_000])
        self.cluster.log(f"{machine} sends {bytes_per_second} bytes/s")
        self.cluster.network.limit_send_rate(machine, bytes_per_second)

        def remove_limit():
            with contextlib.suppress(subprocess.CalledProcessError):  # Two faults can overlap.
                change_queue(self.cluster.network.machines[machine], "eth0", "delete", "")

        return remove_limit

    def inject_flapping_network(self):
        routes = self.choose_directions(*self.choose_route())
        down_seconds = self.random.choice([0.1, 0.3, 0.9, 1.8, 3])
        up_seconds = self.random.choice([0.05, 0.3, 1])
        self.cluster.log(f"cut {routes} for {down_seconds} s after every {up_seconds} s")

        def cut_once(_generator):
            end_cut = self.cluster.network.cut_routes(routes)
            time.sleep(down_seconds)
            end_cut()
            time.sleep(up_seconds)

        return repeat_step(cut_once, self.random.random())

    def inject_connection_resets(self):
        [machine], peers = self.choose_route()
        self.cluster.log(f"reset the connections of {machine} to {peers}")

        def reset_once(generator):
            address = self.cluster.network.get_address(generator.choice(peers),
                                                       generator.choice([Subnet.MAIN, *Subnet]))
            end_resets = self.cluster.network.reset_connections(machine, address)
            time.sleep(generator.choice([0, 0.02, 0.1]))
            end_resets()
            time.sleep(generator.choice([0.01, 0.1, 0.3]))

        return repeat_step(reset_once, self.random.random())

    def inject_repeated_pauses(self):
        controller = self.choose_controller()
        groups = [self.random.choice([[controller], [controller, f"{controller}-watchdog"],
                                      [self.choose_shelf()]])]
        if self.is_overlapping and self.random.random() < 0.6:
            groups = [[name] for name in self.controllers * 2 + self.shelves]
        self.cluster.log(f"pause {groups} repeatedly")

        def pause_once(generator):
            nodes = generator.choice(groups)
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                for node in nodes:
                    self.cluster.send_signal(node, signal_number)
                time.sleep(generator.choice([0.005, 0.03, 0.1, 0.17, 0.25, 0.4, 0.8]))

        return repeat_step(pause_once, self.random.random())

    def inject_crash_loop(self):
        nodes = [self.random.choice([self.choose_controller(), self.choose_shelf()])]
        if self.is_overlapping:
            nodes = self.random.choice([nodes, self.controllers, self.controllers + self.shelves])
        self.cluster.log(f"restart {nodes} repeatedly")

        def restart_once(generator):
            node = generator.choice(nodes)
            stop_signal = generator.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])
            self.cluster.send_signal(node, stop_signal)
            time.sleep(generator.choice([0.01, 0.05, 0.2]))
            self.cluster.start_nodes(node)
            time.sleep(generator.choice([0, 0.02, 0.05, 0.1, 0.3, 1]))

        return repeat_step(restart_once, self.random.random())

    def inject_handover_loop(self):
        options = ["--timeout", "2s", *["--ignore-host-paths"] * self.is_overlapping]
        return repeat_step(lambda generator: self.cluster.attempt_command(
            generator.choice(["takeover", "giveback"]), generator.choice(self.controllers),
            *options), self.random.random())

    def inject_takeover(self):
        controller = self.choose_controller()
        wait_for_takeover = self.start_command("takeover", controller)
        return lambda: (wait_for_takeover(), self.start_command("giveback", controller)())

    def inject_giveback(self):
        return self.start_command("giveback", self.choose_controller())

    def inject_rolling_restart(self):
        return self.start_command("rolling-restart", *self.random.choice([[], ["--all"]]))

    def inject_journal_resize(self):
        """A further fault follows soon after a pool has stopped for the resize."""
        def count_stops():
            return sum(self.cluster.get_view().read_log(name).count("the journal is resized")
                       for name in self.controllers)

        command = ("pair", "resize-journal", self.pair, "--ignore-host-paths")
        if command in self.final_steps:
            return lambda: None
        self.cluster.set_journal_size(self.pair, self.random.choice(JOURNAL_SIZES))
        self.add_final_command(*command)
        stop_count, wait_for_command = count_stops(), self.start_command(*command)
        poll_until(lambda: count_stops() > stop_count or not self.command_threads[-1].is_alive(),
                   timeout=20, interval=0.01)
        time.sleep(self.random.choice([0, 0, 0.03, 0.06, 0.1, 0.2]))
        name = self.random.choice(RESIZE_INTERRUPTIONS)
        self.cluster.log(f"{self.pair}: {name} during the resize")
        end_fault = getattr(self, f"inject_{name}")()
        return lambda: (end_fault(), wait_for_command())

    def inject_shelf_retirement(self):
        self.add_final_command("disk", "add-shelf", shelf := self.choose_shelf())
        self.cluster.attempt_command("disk", "retire-shelf", shelf, "--no-wait")
        return lambda: None

    def inject_key_rotation(self):
        """Only the first pair rotates the key, which all pairs share."""
        if self.pair != self.cluster.pairs[0]:
            return lambda: None
        path = self.cluster.directory / "key.new"
        if not path.exists():
            path.touch(mode=0o600)
            path.write_text(secrets.token_hex())
            self.add_final_command("key", "rotate")
            self.final_steps[path] = functools.partial(path.rename, path.with_suffix(""))
        return self.start_command("key", "rotate")

    def inject_scrub(self):
        self.cluster.attempt_command("disk", "scrub", f"{self.choose_controller()}-pool0")
        return lambda: None

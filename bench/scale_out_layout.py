"""Assigns the nodes of a cluster to machines, and writes its cluster file."""

import argparse
import collections
import json
import secrets

from harness.cluster import JsonObject

# By layout: the machine within a pair of each of the controllers a and b and the three shelves.
MACHINE_OFFSETS = {"colocated": (0, 0, 0, 0, 0), "separate": (0, 1, 2, 3, 4)}
PLAN_FILE_NAME = "machines.json"


class Layout:
    """Machine 0 runs the manager and etcd. The pairs' machines follow, and the rest run hosts."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.lines = ["version = 1"]
        self.nodes: list[list[str]] = [[] for _ in arguments.machines]
        self.port_counts: collections.Counter[str] = collections.Counter()

    def write_files(self) -> JsonObject:
        offsets = MACHINE_OFFSETS[self.arguments.layout]
        machines_per_pair = offsets[-1] + 1
        first_load_machine = 1 + self.arguments.pairs * machines_per_pair
        if len(self.nodes) <= first_load_machine:
            raise SystemExit(f"this layout needs at least {first_load_machine + 1} --machines")
        for assignment in self.arguments.set:
            key, _, value = assignment.partition("=")
            self.lines.append(f"{key} = {json.dumps(value)}")
        self.add_node("managers", "manager", 0, port_count=1)
        self.add_node("etcd", "etcd", 0, port_count=2)
        for index in range(self.arguments.pairs):
            first_machine = 1 + index * machines_per_pair
            self.add_pair(f"pair{index}", [first_machine + offset for offset in offsets])
        plan = {"layout": self.arguments.layout, "pair_count": self.arguments.pairs,
                "nodes": self.nodes,
                "load_machines": list(range(first_load_machine, len(self.nodes)))}
        files = {"cluster.toml": "\n".join(self.lines), PLAN_FILE_NAME: json.dumps(plan),
                 "secret": secrets.token_hex(32), "encryption-key": secrets.token_hex(32)}
        self.arguments.directory.mkdir(parents=True)
        for name, text in files.items():
            (self.arguments.directory / name).touch(mode=0o600)
            (self.arguments.directory / name).write_text(text + "\n")
        return plan

    def add_pair(self, pair: str, machines: list[int]) -> None:
        pool_count = 2 * self.arguments.pools_per_controller
        self.add_table("pairs", name=pair, journal_size=self.arguments.journal_size)
        for name, machine in zip((f"{pair}-a", f"{pair}-b"), machines):
            self.add_node("pairs.controllers", name, machine, pool_count,
                          link_address=self.allocate_address(machine, pool_count),
                          directory=str(self.arguments.journal_directory / name))
            self.nodes[machine].append(f"{name}-watchdog")
            for index in range(self.arguments.pools_per_controller):
                self.add_table("pairs.pools", name=f"{name}-pool{index}", home_owner=name,
                               capacity=self.arguments.pool_size)
        for index, machine in enumerate(machines[2:]):
            name = f"{pair}-shelf{index}"
            self.add_node("pairs.shelves", name, machine, pool_count,
                          directory=str(self.arguments.disk_directory / name))

    def add_node(self, table: str, name: str, machine: int, port_count: int, **values: str) -> None:
        self.nodes[machine].append(name)
        self.add_table(
            table, name=name, address=self.allocate_address(machine, port_count), **values)

    def add_table(self, table: str, **values: str) -> None:
        self.lines += ["", f"[[{table}]]"]
        self.lines += [f"{key} = {json.dumps(value)}" for key, value in values.items()]

    def allocate_address(self, machine: int, port_count: int) -> str:
        host = self.arguments.machines[machine]
        port = self.arguments.base_port + self.port_counts[host]
        self.port_counts[host] += port_count
        return f"{host}:{port}"

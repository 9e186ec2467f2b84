"""A scripted libpairstore process, and one interface for NVMe and iSCSI initiators."""

import contextlib
import subprocess
import time
from pathlib import Path
from typing import Any

from harness.client_processes import (build_program, connect_nbd, start_gateway, start_process,
                                      stop_gateway)
from harness.cluster import Cluster
from harness.host_paths import wait_for_path_states
from harness.iscsi_initiator import Session, create_iscsi_host, load_iscsi_host
from harness.nvme_initiator import NvmeInitiator, get_namespace_id, wait_for_path
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.units import SECTOR_SIZE

SOURCE = r"""
#include <pairstore/client.h>
#include <iostream>
#include <vector>
int main(int, char** arguments) {
  const auto cluster =
      pairstore::open_cluster(arguments[1], {.instance_name = arguments[2]}).value();
  std::unique_ptr<pairstore::Volume> volume;
  for (std::string command, argument; std::cin >> command >> argument;) {
    std::vector<std::byte> block(4096, std::byte(argument[0]));
    pairstore::Status status;
    std::string reply = "ok";
    if (command == "open") {
      auto result = cluster->open_volume(argument);
      if (result) volume = std::move(*result); else status = std::unexpected(result.error());
    } else if (command == "write") {
      status = volume->write(0, block);
    } else {
      status = volume->read(0, block);
      reply = std::string(1, char(block[0]));
    }
    std::cout << (status ? reply : status.error().message) << std::endl;
  }
}
"""

ISOLATED_GROUP_ID = 4242
# The owner journals a partner path that it knows of within 100 ms. No command reports that.
PATH_CONFIRMATION_SECONDS = 2


def make_isolatable_view(view: Cluster) -> Cluster:
    """Return a view whose processes isolate_processes() cuts off."""
    return view.with_prefix(make_group_prefix(ISOLATED_GROUP_ID))


def isolate_processes() -> None:
    """Drop their packets, and wait until they have closed their connections."""
    set_packet_filter(f"meta skgid {ISOLATED_GROUP_ID} drop")
    time.sleep(3)


class LibraryProcess:
    """Its commands are `open VOLUME`, `write CHARACTER` and `read`, for the first block."""

    def __init__(self, stack: contextlib.ExitStack, directory: Path, view: Cluster,
                 instance_name: str = "") -> None:
        program = directory / "program"
        if not program.exists():
            build_program(directory, SOURCE)
        self.process: Any = start_process(
            stack, [*view.command_prefix, program, view.config_path, instance_name],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def execute_command(self, command: str, argument: str = "-") -> str:
        self.process.stdin.write(f"{command} {argument}\n")
        return str(self.process.stdout.readline().strip())

    def open_and_write(self, volume: str, character: str) -> "LibraryProcess":
        for command in (("open", volume), ("write", character)):
            reply = self.execute_command(*command)
            assert reply == "ok", reply
        return self

    def close(self) -> None:
        self.process.stdin.close()
        assert self.process.wait(30) == 0


def read_first_byte(stack: contextlib.ExitStack, directory: Path, cluster: Cluster,
                    volume: str) -> str:
    """Read with the cluster file, without taking the claim."""
    path = directory / "reader.sock"
    gateway = start_gateway(stack, cluster, volume, path, "--read-only")
    client = connect_nbd(path, volume)
    value = chr(client.pread(SECTOR_SIZE, 0)[0])
    client.shutdown()
    stop_gateway(gateway)
    return value


class IscsiPath:
    def __init__(self, session: Session, lun: int) -> None:
        self.session, self.lun = session, lun

    def write_sector(self, character: str) -> str:
        """Return "ok" or the status. BUSY and NOT READY are retried for 20 s."""
        deadline = time.monotonic() + 20
        while (response := self.session.write(self.lun, 0, character.encode() * SECTOR_SIZE)
               ).is_retryable() and time.monotonic() < deadline:
            time.sleep(0.2)
        return "ok" if response.status == 0 else repr(response)

    def disconnect(self) -> None:
        self.session.log_out()

    def drop_connections(self) -> None:
        self.session.close()


class NvmePath:
    def __init__(self, path: Any, namespace_id: int) -> None:
        self.path, self.namespace_id = path, namespace_id
        self.disconnect, self.drop_connections = path.disconnect, path.drop_connections

    def write_sector(self, character: str) -> str:
        """Return "ok" or the status. Path errors are retried for 20 s."""
        deadline = time.monotonic() + 20
        while (status := self.path.write_sector(self.namespace_id, character.encode())
               ) >> 8 == 3 and time.monotonic() < deadline:
            time.sleep(0.2)
        return "ok" if status == 0 else f"status {status:#x}"


class ScriptedHost:
    """A registered NVMe or iSCSI host with one mapped volume."""

    def __init__(self, cluster: Cluster, protocol: str, name: str, volume: str,
                 *map_options: object, is_registered: bool = False) -> None:
        self.cluster, self.protocol, self.name, self.volume = cluster, protocol, name, volume
        if protocol == "iscsi":
            self.host: Any = (load_iscsi_host(cluster, name) if is_registered
                              else create_iscsi_host(cluster, name))
            self.host_file = cluster.directory / f"{name}.toml"
        else:
            self.host = NvmeInitiator(cluster, name, is_registered=is_registered)
            self.host_file = self.host.host_file
        if not is_registered:
            cluster.run("volume", "map", volume, name, *map_options)
        self.locate_volume()

    def locate_volume(self) -> None:
        if self.protocol == "iscsi":
            self.lun = self.host.find_lun(self.volume)
            return
        self.namespace_id = get_namespace_id(self.cluster, self.volume)
        pool = self.cluster.run_json("volume", "show", self.volume)["pool"]
        subsystems = self.cluster.run_json("nvme", "list")["subsystems"]
        [self.subsystem] = [entry for entry in subsystems if entry["pool"] == pool]

    def connect_path(self, controller_index: int, source_host: str = "",
                     host_identifier: bytes = b"original") -> IscsiPath | NvmePath:
        if self.protocol == "iscsi":
            return IscsiPath(self.host.log_in(controller_index, source_host=source_host), self.lun)
        path = wait_for_path(self.subsystem["addresses"][controller_index], self.subsystem["nqn"],
                             self.host.nqn, source_host=source_host,
                             host_identifier=host_identifier)
        return NvmePath(path, self.namespace_id)

    def connect_two_networks(self, first_number: int, second_number: int
                             ) -> list[IscsiPath | NvmePath]:
        """Connect to controller 0 from 127.0.1.x, and to controller 1 from 127.0.2.x."""
        return [self.connect_path(index, f"127.0.{1 + index}.{number}")
                for index, number in enumerate((first_number, second_number))]

    def wait_for_partner_path(self) -> None:
        """Wait until the owner of pair0-a-pool0 has recorded both paths of its only host."""
        wait_for_path_states(self.cluster, **{self.name: ["live", "live"]})
        time.sleep(PATH_CONFIRMATION_SECONDS)

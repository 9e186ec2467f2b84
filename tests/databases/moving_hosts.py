"""Guests that run `pairstore connect`, as hosts of a cluster with several pairs."""

import contextlib
import re
from pathlib import Path
from typing import Iterator, Union

from faults.portal_host import ConnectMixin, IscsiPortalHost
from harness.cluster import BUILD_DIRECTORY, Cluster
from harness.guest import Guest
from harness.guest_kernel import LINUX_6_1
from harness.guest_packages import unpack_packages
from harness.iscsi_host import GUEST_PACKAGES, MULTIPATH_DIRECTORY
from harness.namespace import Namespace
from harness.nvme_host import HOST_NQN, NvmeHost
from harness.stock_host import GUEST_TIMEOUT_SECONDS, HOST_NAME, TARGET_ADDRESS, TESTS_DIRECTORY
from harness.waiting import wait_until

HOST_NAMES = {"iscsi": HOST_NAME, "nvme": "nvme-guest"}


class NvmeConnectHost(ConnectMixin, NvmeHost):
    @property
    def host_file(self) -> Path:
        return self.cluster.directory / "nvme-guest.toml"


MovingHost = Union[IscsiPortalHost, NvmeConnectHost]


@contextlib.contextmanager
def start_reachable_cluster(unstarted_cluster: Cluster, pair_count: int) -> Iterator[Cluster]:
    """Run a cluster whose controllers and manager a guest reaches at their own addresses."""
    with (contextlib.closing(Namespace()) as namespace,
          unstarted_cluster.with_prefix(namespace.command_prefix) as cluster):
        namespace.configure(f"address add {TARGET_ADDRESS}/32 dev lo")
        cluster.start("--pairs", pair_count,
                      settings={"giveback.automatic": False, "tls.mode": "never"}).stop()
        tables = cluster.config_path.read_text().split("\n\n")
        cluster.config_path.write_text("\n\n".join(
            re.sub(r'(?m)^((nvme_|iscsi_)?address = ")127.0.0.1', rf"\g<1>{TARGET_ADDRESS}", table)
            if re.search(r"\[\[(managers|pairs.controllers)\]\]", table) else table
            for table in tables))
        cluster.run_dev("up")
        for pool in cluster.get_pools():
            cluster.run("giveback", pool["home_owner"])
        cluster.wait_for_pools(takeover_possible=True)
        yield cluster


@contextlib.contextmanager
def start_moving_host(cluster: Cluster, directory: Path, protocol: str,
                      kernel_package: str) -> Iterator[MovingHost]:
    """Register and boot the host HOST_NAMES[protocol], whose host file lists only pair0."""
    package_directory = unpack_packages("iscsi", GUEST_PACKAGES)
    shared_directories = [TESTS_DIRECTORY, BUILD_DIRECTORY, package_directory, MULTIPATH_DIRECTORY]
    with Guest(directory, cluster.command_prefix, kernel_package, shared_directories) as guest:
        host: MovingHost
        if protocol == "iscsi":
            host = IscsiPortalHost(cluster, guest, package_directory)
        else:
            host = NvmeConnectHost(cluster, guest)
            cluster.run("host", "create", HOST_NAMES[protocol], "--nqn", HOST_NQN,
                        "--output", host.host_file,
                        *(["--allow-nqn-alone"] if kernel_package == LINUX_6_1 else []))
        host.host_file.write_text("\n\n".join(
            table for table in host.host_file.read_text().split("\n\n")
            if not re.search(r'name = "pair[1-9]', table)))
        host.copy_host_file()
        yield host


def wait_for_path_count(host: MovingHost, expected_count: int) -> None:
    """The count is of the kernel's SCSI devices and NVMe controllers."""
    script = "ls -d /sys/class/scsi_disk/* /sys/class/nvme/* 2>/dev/null | wc -l"
    wait_until(lambda: int(host.guest.run(script)) == expected_count,
               f"the host has {expected_count} paths", GUEST_TIMEOUT_SECONDS, interval=0.5)

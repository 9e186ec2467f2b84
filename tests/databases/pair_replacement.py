"""A pair is drained, removed and stopped under the verified load of three protocols."""

import contextlib
from pathlib import Path

from databases.guest_postgres import check_kernel_log
from databases.moving_hosts import HOST_NAMES, start_moving_host, start_reachable_cluster
from harness.cluster import Cluster
from harness.device_load import WRITER_COUNT
from harness.gateway import Gateway
from harness.guest_kernel import LINUX_6_1
from harness.hosts import register_host
from harness.pairs import list_pair_nodes
from harness.writer import VerifyingWriter


def replace_pair_under_load(unstarted_cluster: Cluster, directory: Path,
                            writer_count: int = WRITER_COUNT) -> dict[str, float]:
    """Return the longest pause in seconds by protocol. writer_count is that of each guest."""
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(start_reachable_cluster(unstarted_cluster, pair_count=2))
        for subcommand in ("drain", "remove"):
            cluster.run("pair", subcommand, "pair1")
        hosts = {protocol: stack.enter_context(
            start_moving_host(cluster, directory / protocol, protocol, LINUX_6_1))
            for protocol in HOST_NAMES}
        for protocol, host in hosts.items():
            # The idle volume is in the pair's other pool.
            for name, controller in ((protocol, "pair0-a"), (f"{protocol}-idle", "pair0-b")):
                cluster.create_volume(name, controller=controller)
                cluster.run("volume", "map", name, HOST_NAMES[protocol])
            host.start_connect_service()
        for protocol, host in hosts.items():
            host.wait_for_device(f"{protocol}-idle")
            host.start_load(host.wait_for_device(protocol), writer_count)
        nbd_host = register_host(cluster, "nbd-host", cluster.create_volume("nbd"))
        writer = VerifyingWriter(stack.enter_context(Gateway(nbd_host, ["nbd"])).connect("nbd"))
        writer.start_load()

        cluster.run("pair", "add", "pair1")
        cluster.run("pair", "drain", "pair0")
        cluster.run("pair", "remove", "pair0")
        cluster.run_dev("kill", *list_pair_nodes("pair0"))

        writer.wait_for_progress()
        writer.verify_contents()
        pauses = {"nbd": writer.longest_pause_seconds}
        for protocol, host in hosts.items():
            pauses[protocol] = host.verify_load()
            idle_device = host.wait_for_device(f"{protocol}-idle")
            host.guest.run(f"dd if=/dev/zero of={idle_device} bs=4k count=1 oflag=direct")
            check_kernel_log(host.guest.read_console())
    return pauses

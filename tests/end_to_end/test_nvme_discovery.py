"""What NVMe discovery lists."""

import ipaddress

import pytest

from harness.moves import wait_for_awaited_host, wait_for_end_of_moves
from harness.nvme_initiator import SUCCESS, NvmeInitiator, read_discovery_entries, wait_for_path
from harness.waiting import wait_until

pytestmark = pytest.mark.cluster_settings({"giveback.automatic": False})
ANA_LOG = 0x0C


def discover_portals(address, host_nqn):
    """Return the subsystem NQN, the host and the port of each entry."""
    return {tuple(entry[offset:offset + size].decode().strip(" \0")
                  for offset, size in ((256, 256), (512, 256), (32, 32)))
            for entry in read_discovery_entries(address, host_nqn, tls_key=None)}


def test_wildcard_portal_of_a_named_controller_is_listed_with_an_ip_address(cluster):
    address = NvmeInitiator(cluster, "db1").get_address("pair0-a")
    cluster.stop()
    cluster.edit_config(r'^(directory = "pair0-[ab]"\naddress = ")127.0.0.1', r"\1localhost")
    cluster.edit_config(r'^nvme_address = "127.0.0.1', 'nvme_address = "0.0.0.0')
    cluster.run_dev("up")
    portals = wait_until(lambda: discover_portals(address, "nqn.other"), "a pool is listed")
    assert all(ipaddress.ip_address(host).is_loopback for _, host, _ in portals)


def test_moved_namespace_keeps_its_subsystem(cluster):
    host = NvmeInitiator(cluster, "db1", cluster.create_volume("data"), host_options=[])
    device = cluster.run_json("nvme", "device", "data")
    nqn, namespace_id, tls_key = device["nqn"], device["nsid"], host.derive_tls_key()
    source_path = host.connect_path("pair0-a", tls_key=tls_key)
    assert source_path.write_sector(namespace_id, b"a") == SUCCESS
    cluster.run("volume", "move", "data", "--to", "pair0-b", "--no-wait")
    wait_for_awaited_host(cluster, "db1")

    addresses = cluster.run_json("nvme", "list")["subsystems"][1]["addresses"]
    expected = {(nqn, *address.split(":")) for address in addresses}
    wait_until(lambda: expected <= discover_portals(host.get_address("pair0-a"), host.nqn),
               "discovery lists the subsystem in the destination")
    assert not expected & discover_portals(host.get_address("pair0-a"), "nqn.other")
    paths = [wait_for_path(address, nqn, host.nqn, tls_key=tls_key) for address in addresses]
    for path in paths:
        assert path.read_namespace_uuid(namespace_id) == device["uuid"]
        path.identify_namespace(namespace_id)
        path.read_log_page(ANA_LOG, 128)

    def read_from_destination():
        return b"".join(path.read_sector(namespace_id).data for path in paths)

    assert wait_until(read_from_destination, "the destination serves the volume") == b"a" * 512
    wait_for_end_of_moves(cluster, "data", "pair0-b-pool0")
    assert cluster.run_json("nvme", "device", "data") == device

"""Two sites of the latest release upgrade one at a time, while they replicate to each other."""

import dataclasses
import os

import pytest

from compatibility.test_rolling_upgrade import install_program
from harness.cluster import BINARY, PAIR_NODES, STALL_TOLERANT_SETTINGS
from harness.disk_files import has_contents
from harness.hosts import register_host
from harness.redundancy import wait_for_redundancy
from harness.releases import LATEST_RELEASE, build_release, make_release_view
from harness.reproducer import PAUSE_LIMIT_SECONDS
from harness.sites import connect_sites, wait_for_update
from harness.waiting import wait_until

SETTINGS = {**STALL_TOLERANT_SETTINGS, "journal.sync": True, "tls.mode": "always"}


def start_site(cluster):
    """Return a view whose program is a copy of the release's, which an upgrade replaces."""
    site = dataclasses.replace(cluster, binary=cluster.directory / "bin" / "pairstore",
                               compression=None)
    install_program(build_release(LATEST_RELEASE) / "pairstore", site.binary)
    return site.start(settings=SETTINGS)


def upgrade_site(site):
    install_program(BINARY, site.binary)
    site.run("rolling-restart", "--all")
    wait_for_redundancy(site)
    for node in (*PAIR_NODES, "manager"):
        assert os.path.samefile(f"/proc/{site.get_process_id(node)}/exe", site.binary), node


@pytest.mark.parametrize("upgrade_count", [1, 2], ids=["one-site", "both-sites"])
def test_sites_upgrade_in_turn_and_fail_over(unstarted_cluster, second_cluster, start_writer,
                                             upgrade_count):
    sites = {"east": start_site(unstarted_cluster), "west": start_site(second_cluster)}
    partner_names = {"east": "west", "west": "east"}
    writers = {}
    for name, partner_name in partner_names.items():
        site = sites[name]
        connect_sites(site, name, sites[partner_name], partner_name)
        host = register_host(site, f"{name}-db", site.create_volume(name))
        writers[name] = start_writer(make_release_view(host, LATEST_RELEASE), name)
        site.run("replication", "create", name, "--volume", name, "--to", partner_name,
                 "--every=1s")
        wait_for_update(sites[partner_name], name)

    for site in list(sites.values())[:upgrade_count]:
        upgrade_site(site)
        for name, writer in writers.items():
            writer.wait_for_progress()
            wait_for_update(sites[partner_names[name]], name)

    for name, writer in writers.items():
        writer.stop_load()
        writer.verify_contents()
        assert writer.longest_pause_seconds < PAUSE_LIMIT_SECONDS
        destination = sites[partner_names[name]]
        wait_for_update(destination, name)
        destination.run("replication", "promote", name)
        assert has_contents(destination, name, bytes(writer.expected_contents))


def test_second_replica_from_the_release_is_not_promoted_by_chance(unstarted_cluster,
                                                                   second_cluster):
    east = start_site(unstarted_cluster)
    west = second_cluster.start("--pairs", 2, settings=SETTINGS)
    path = east.directory / "west.json"
    west.run("remote", "export", "east", "--output", path, "--pair", "pair0")
    east.run("remote", "add", "west", "--file", path)
    east.run("replication", "create", "records", "--volume", east.create_volume("data"),
             "--to", "west", "--every=1s")
    wait_for_update(west, "records")
    west.run("volume", "move", "data", "--to", "pair1")

    def list_complete_replicas():
        return [entry for entry in west.run_json("replication", "list")["replications"]
                if entry["recovery_point"] is not None]

    wait_until(lambda: len(list_complete_replicas()) == 2, "the source has created a second one")
    east.stop()
    assert "has two replicas" in west.run("replication", "promote", "records",
                                          expected_status=1).stderr
    west.run("replication", "delete", "records")
    west.run("volume", "delete", "data", "--purge")
    [replica] = list_complete_replicas()
    assert replica["pool"].startswith("pair0")
    promotion = west.run_json("replication", "promote", "records")
    assert (promotion["pool"], promotion["role"]) == (replica["pool"], "source")

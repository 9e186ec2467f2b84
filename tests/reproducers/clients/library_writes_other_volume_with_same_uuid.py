# Extended: it is long or depends on timing. VolumeClientTest covers the bug.
"""A read returns the latest acknowledged write to that volume, and no write reaches another.

Trigger: after a failover drill, both sites delete the replication, and the destination keeps its
copy as `drill` with `volume rename`. The volume is replicated again, into the emptier pool, and
promoted. One library process of the destination opens both `drill` and `records` for writing.
Effect: open_volume("records") succeeds, but the handle reaches `drill`. Its reads return the
drill's data, and its acknowledged writes overwrite `drill` and are missing from `records`, whose
claim it does not even hold. No call reports an error.
--control opens `drill` read-only.
"""

import os

from harness.attachment import write_bytes
from harness.client_processes import describe_block, make_block
from harness.gateway import Gateway
from harness.library_shell import LibraryShell
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.sites import connect_sites, get_replication, wait_for_update
from harness.units import BLOCK_SIZE, MIB
from harness.waiting import poll_until, wait_until


def start_site(stack, directory, name, base_port):
    (directory / name).mkdir()
    return enter_cluster(stack, directory / name, "--base-port", base_port, pool_size="128M")


def write_volume(cluster, name, contents):
    with Gateway(cluster, [name]) as gateway:
        write_bytes(gateway.connect(name), contents)


def read_first_block(cluster, name):
    with Gateway(cluster, [name], "--read-only") as gateway:
        return describe_block(gateway.connect(name).pread(BLOCK_SIZE, 0))


def replicate_and_promote(east, west):
    """Return False if the destination refuses the replica."""
    result = east.run("replication", "create", "copy", "--volume", "records", "--to", "west",
                      "--every", "1s", expected_status=None)
    if result.returncode != 0 or not poll_until(
            lambda: get_replication(west, "copy").get("recovery_point"), 20):
        return False
    wait_for_update(west, "copy")
    west.run("replication", "promote", "copy")
    return True


def run_case(stack, directory):
    east = start_site(stack, directory, "east", 7600)
    west = start_site(stack, directory, "west", 8600)
    connect_sites(east, "east", west, "west")
    east.create_volume("records", "16M")
    write_volume(east, "records", make_block("DRILL") + os.urandom(8 * MIB))
    assert replicate_and_promote(east, west)
    for site in (east, west):
        site.run("replication", "delete", "copy")
    if west.run("volume", "rename", "records", "drill", expected_status=None).returncode != 0:
        return False, "the rename was refused"
    wait_until(lambda: any(int(pool["used_bytes"]) >= 8 * MIB for pool in west.get_pools()),
               "the drill's pool reports its used space")
    write_volume(east, "records", make_block("PRODUCTION"))
    if not replicate_and_promote(east, west):
        return False, "the second replica was refused"

    library = LibraryShell(stack, directory, west)
    library.require_success(f"open drill {'read-only' if IS_CONTROL else 'default'}")
    if library.run_command("open records default") != "ok":
        return False, "open_volume() refused the second volume"
    first_read = library.require_success("read records -").removeprefix("ok ")
    library.require_success("write records NEW")
    contents = {name: read_first_block(west, name) for name in ("records", "drill")}
    return ((first_read, contents) != ("PRODUCTION", {"records": "NEW", "drill": "DRILL"}),
            f"the handle of records read {first_read}; after its write of NEW: {contents}")


run_scenario(run_case)

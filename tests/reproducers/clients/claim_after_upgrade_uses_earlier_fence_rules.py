"""A fence that is set after an upgrade follows the rules of feature level 4.

The managers and then the controllers are upgraded from b565d36. The pool starts the new rules only
at its next new session, and the manager and the hosts have kept theirs. `volume claim` then fences
db1's iSCSI initiator under the earlier rules, and db2 writes N. A forced attach with db1's host
file on another machine lifts that fence, and the initiator's queued write O is applied.

The script now upgrades from the previous release.
--control attaches another volume between the upgrade and the claim.
"""

import dataclasses
import shutil

from harness.client_processes import connect_nbd, make_block, start_gateway, stop_gateway
from harness.cluster import BINARY, Cluster
from harness.hosts import register_host
from harness.machines import make_machine
from harness.releases import build_release
from harness.reproducer import IS_CONTROL, run_scenario
from harness.volume_writers import ScriptedHost, read_first_byte


def run_case(stack, directory):
    program_path = directory / "pairstore"
    shutil.copy(build_release() / "pairstore", program_path)
    cluster = stack.enter_context(Cluster(directory / "cluster", binary=program_path))
    cluster.start(settings={"journal.sync": "true"})
    cluster.create_volume("records", controller="pair0-a")
    host = ScriptedHost(cluster, "iscsi", "db1", "records")
    db2 = register_host(cluster, "db2", "records")
    path = host.connect_path(0, "127.0.1.10")
    assert path.write_sector("1") == "ok"
    path.drop_connections()

    program_path.unlink()
    shutil.copy(BINARY, program_path)
    cluster.run_dev("kill", "manager")
    cluster.run_dev("start", "manager")
    cluster.create_volume("other", controller="pair0-a")
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("rolling-restart", "--ignore-host-paths")
    if IS_CONTROL:
        stop_gateway(start_gateway(stack, cluster, "other", directory / "other.sock"))

    cluster.run("volume", "claim", "records", "--host", "db2")
    gateway = start_gateway(stack, db2, "records", directory / "db2.sock")
    client = connect_nbd(directory / "db2.sock", "records")
    client.pwrite(make_block("N"), 0)
    client.shutdown()
    stop_gateway(gateway)
    view = make_machine(dataclasses.replace(cluster, host_file=host.host_file), "maintenance")
    stop_gateway(start_gateway(stack, view, "records", directory / "maintenance.sock", "--force"))
    outcome = host.connect_path(0, "127.0.1.10").write_sector("O")
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", f"the fenced initiator's write got {outcome!r}; the sector holds {value!r}"


run_scenario(run_case)

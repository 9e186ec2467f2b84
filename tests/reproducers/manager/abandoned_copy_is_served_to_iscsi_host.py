"""The copy that `move cancel --accept-data-loss` gave up is served to iSCSI hosts.

Promise (docs/moving-volumes.md): should the lost destination return, "hosts get the source's
[copy] from a manager and an error without one". A read returns the latest acknowledged write.

Case: the destination of a committed move stops, and the operator cancels the move, maps the volume
again and lets the host write it in the source. The destination returns. Managers and etcd run
throughout. Both pools now serve one WWID to the host, read-write, with different data.

--control   The operator waits for the destination instead of cancelling the move.
"""

import dataclasses
import json
import struct
import time

from harness.gateway import Gateway
from harness.iscsi_initiator import GOOD, create_iscsi_host
from harness.journal_loss import stop_controllers
from harness.moves import limit_checkpoints, list_moves, start_move_and_wait_for_commit
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB, SECTOR_SIZE
from harness.waiting import wait_until

RECONCILIATION_SECONDS = 15


def read_wwid(session, lun):
    cdb = struct.pack(">BBBHB", 0x12, 1, 0x83, 255, 0)
    return session.execute(lun, cdb, read_size=255).data[8:24].hex()


def open_copies(cluster, host):
    """Return a session with the owner, and the LUN, for each target that has the volume."""
    listing = cluster.run("iscsi", "list", "--host", host.name, "--json", expected_status=None)
    return [
        (
            dataclasses.replace(
                host, target=entry["target"], portals=sorted(entry["portals"])
            ).log_in(0),
            entry["lun"],
        )
        for entry in json.loads(listing.stdout)["luns"]
    ]


def start_destination(cluster):
    limit_checkpoints(cluster, "pair1", "0")
    cluster.run_dev("start", "pair1-a", "pair1-b")
    cluster.wait_for_pools(state="online")
    cluster.run("giveback", "pair1-a")


def run_case():
    with start_cluster(pair_count=2, settings={"giveback.automatic": "false"}) as cluster:
        cluster.wait_for_pools(takeover_possible=True)
        cluster.create_volume("data", "1M")
        with Gateway(cluster, ["data"]) as gateway:
            gateway.connect("data").pwrite(b"o" * MIB, 0)
        host = create_iscsi_host(cluster, "db1")
        cluster.run("volume", "map", "data", host.name)
        start_move_and_wait_for_commit(cluster, slow_pair="pair1")
        stop_controllers(cluster, "pair1")
        if IS_CONTROL:
            start_destination(cluster)
            wait_until(lambda: not list_moves(cluster), "the move ends")
        else:
            cluster.run("move", "cancel", "data", "--accept-data-loss",
                        "--destination-stopped", "--timeout", "2s")
        cluster.run("volume", "map", "data", host.name)
        [(session, lun)] = open_copies(cluster, host)
        assert session.write(lun, 0, b"n" * SECTOR_SIZE).status == GOOD
        wwid = read_wwid(session, lun)

        start_destination(cluster)
        time.sleep(RECONCILIATION_SECONDS)
        for session, lun in open_copies(cluster, host):
            response = session.read(lun, 0)
            if (
                response.status == GOOD
                and not response.data.startswith(b"n")
                and read_wwid(session, lun) == wwid
            ):
                return (
                    True,
                    (
                        f"a second target returned {response.data[:4]} instead of b'nnnn' "
                        f"for WWID {wwid}; a write to it got "
                        f"{session.write(lun, 1, bytes(SECTOR_SIZE))}"
                    ),
                )
        return False, "every target that serves the WWID returned the latest write"


run_script(run_case)

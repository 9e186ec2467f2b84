"""A move that returns to its source rolls an iSCSI host back without an error.

Promise: after an accepted data loss, attached hosts get errors, NVMe and iSCSI hosts until
`volume map` is repeated, because they may have cached the lost writes.

Case: a mapped volume moves while its host is logged out. The destination serves the volume, but
its checkpoint is slow, so the move is still `committed`. The host logs in to both pools and writes
the volume. The destination loses its journals, and the operator runs `takeover --accept-data-loss`.
The volume returns to the source, which serves the old data under the same WWID with status GOOD.

--cancel The destination is lost for good, and the operator runs `move cancel --accept-data-loss`.
--control The move has ended before the write, so the volume stays in the destination.
"""

import json
import struct
import sys

from harness.gateway import Gateway
from harness.iscsi_initiator import GOOD, create_iscsi_host
from harness.journal_loss import stop_controllers
from harness.moves import (limit_checkpoints, list_moves, roll_back_pair,
                           start_move_and_wait_for_commit)
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB, SECTOR_SIZE
from harness.waiting import wait_until

IS_CANCELLED = "--cancel" in sys.argv and not IS_CONTROL


def read_wwid(session, lun):
    cdb = struct.pack(">BBBHB", 0x12, 1, 0x83, 255, 0)
    return session.execute(lun, cdb, read_size=255).data[8:24].hex()


def run_case():
    settings = {"giveback.automatic": "false", "journal.sync": str(IS_CANCELLED).lower()}
    with start_cluster(pair_count=2, settings=settings) as cluster:
        cluster.wait_for_pools(takeover_possible=True)
        cluster.create_volume("data", "1M")
        cluster.create_volume("other")
        with Gateway(cluster, ["data"]) as gateway:
            gateway.connect("data").pwrite(b"o" * MIB, 0)
        host = create_iscsi_host(cluster, "db1")
        for volume in ("data", "other"):
            cluster.run("volume", "map", volume, host.name)
        if IS_CONTROL:
            cluster.run("volume", "move", "data", "--to", "pair1-a")
            limit_checkpoints(cluster, "pair1", "1")
        else:
            start_move_and_wait_for_commit(cluster, slow_pair="pair1")

        host.find_lun("other")
        session = host.log_in(0)
        lun = host.find_lun("data")
        destination_session = host.log_in(0)
        assert destination_session.write(lun, 0, b"n" * SECTOR_SIZE).status == GOOD
        wwid = read_wwid(destination_session, lun)

        if IS_CANCELLED:
            stop_controllers(cluster, "pair1")
            cluster.run("move", "cancel", "data", "--accept-data-loss",
                        "--destination-stopped", "--timeout", "2s")
        else:
            roll_back_pair(cluster, "pair1")
            wait_until(lambda: not list_moves(cluster), "the move ends")
        listing = cluster.run("iscsi", "list", "--host", host.name, "--json", expected_status=None)
        [entry] = [
            entry for entry in json.loads(listing.stdout)["luns"] if entry["volume"] == "data"
        ]
        pool = cluster.run_json("volume", "show", "data")["pool"]
        if pool.startswith("pair1"):
            cluster.run("giveback", "pair1-a")
            session = host.log_in(0)
        response = session.read(entry["lun"], 0)
        if response.status != GOOD or response.data.startswith(b"n"):
            return False, f"the read in {pool} returned {response}"
        return (
            read_wwid(session, entry["lun"]) == wwid,
            (
                f"{pool} returned {response.data[:4]} with status GOOD for WWID {wwid}, after the "
                "acknowledged write of b'nnnn'; a further write got "
                f"{session.write(entry['lun'], 1, bytes(SECTOR_SIZE))}"
            ),
        )


run_script(run_case)

"""After an accepted data loss, a stale iSCSI device never reaches another volume.

Case: without journal.sync, 65 volumes are mapped to a host after the last checkpoint, which slow
data disks delay. The host writes the last one. Both journals are lost, and the operator accepts the
loss of those mappings. The volume that is mapped next gets the last one's LUN. The host logs in
again with its old device, as open-iscsi does, and its write lands in that volume.

--control maps 64 volumes.
"""

import time

from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS
from harness.gateway import Gateway
from harness.iscsi_clients import GOOD, IscsiHost, Session
from harness.journal_loss import lose_journals
from harness.log_damage import OWNER, read_volume
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import SECTOR_SIZE
from harness.waiting import wait_until

STALE_DATA = b"s" * SECTOR_SIZE


def log_in(host, lun):
    def try_log_in():
        try:
            return Session(host, lun, host.find_lun("first")["portals"][0])
        except ConnectionError:
            return None

    return wait_until(try_log_in, "the owner accepts a login")


def run_case():
    with start_manual_cluster({"journal.sync": "false"}) as cluster:
        names = [f"volume{index}" for index in range(64 if IS_CONTROL else 65)]
        for name in ("first", "successor", "busy", *names):
            cluster.create_volume(name, "4M")
        host = IscsiHost.register(cluster, "db1", "first")
        cluster.wait_for_pools(journal_used_bytes=0)
        cluster.run_dev("throttle", *SHELVES, "--rate", "4K")
        with Gateway(cluster, ["busy"]) as gateway:
            gateway.connect("busy").pwrite(b"b" * (1 << 20), 0)
        for name in names[:64]:
            cluster.run("volume", "map", name, "db1")
        if not IS_CONTROL and cluster.run(
            "volume", "map", names[-1], "db1", "--timeout", "3s", expected_status=None
        ).returncode:
            names.pop()  # That mapping waits for the checkpoint.
        lun = host.find_lun(names[-1])
        session = log_in(host, lun)
        assert session.write(b"f" * SECTOR_SIZE).status == GOOD

        lose_journals(cluster)
        cluster.run_dev("throttle", *SHELVES, "--rate", "0")
        cluster.run_dev("start", *CONTROLLERS, *WATCHDOGS)
        time.sleep(1)
        for controller in CONTROLLERS:
            cluster.run("takeover", controller, "--accept-data-loss")
        cluster.wait_for_pools(OWNER, state="online", mirror_state="in_sync")
        session = log_in(host, lun)
        cluster.run("volume", "map", "successor", "db1")
        response = session.write(STALE_DATA)
        data = read_volume(cluster, SECTOR_SIZE, 0, "successor")
        return (
            data == STALE_DATA,
            (
                f"'{names[-1]}' had LUN {lun['lun']} and 'successor' got LUN "
                f"{host.find_lun('successor')['lun']}; a write to the old device has status "
                f"{response.status}, and 'successor' starts with {data[:4]!r}"
            ),
        )


run_script(run_case)

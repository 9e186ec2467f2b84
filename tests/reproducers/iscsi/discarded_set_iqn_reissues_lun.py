"""After an accepted data loss, a stale iSCSI device never reaches another volume.

Case: without journal.sync, a host with 70 mapped volumes gets its first IQN after the last
checkpoint, which issues 70 LUNs in one record. The host writes the last one. Both journals are
lost, and the operator accepts the data loss. The LUNs are issued again. Once the operator has
repeated `volume map`, a write to the old device lands in another volume.

--control maps 8 volumes.
"""

import tomllib
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.iscsi_initiator import GOOD, Host
from harness.log_damage import OWNER, read_volume
from harness.moves import limit_checkpoints, roll_back_pair
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import SECTOR_SIZE

IQN = "iqn.2027-01.test:db1"
STALE_DATA = b"s" * SECTOR_SIZE


def list_volumes_by_lun(cluster):
    entries = cluster.run_json("iscsi", "list", "--host", "db1")["luns"]
    return {entry["lun"]: entry["volume"] for entry in entries}


def run_case():
    settings = {"journal.sync": "false", **STALL_TOLERANT_SETTINGS}
    with start_manual_cluster(settings, pool_size="256M") as cluster:
        cluster.run("host", "create", "db1", "--output", cluster.directory / "db1.toml")

        def map_new_volume(index):
            cluster.run("volume", "map", cluster.create_volume(f"volume{index}", "1M"), "db1")

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(map_new_volume, range(8 if IS_CONTROL else 70)))
        cluster.wait_for_pools(journal_used_bytes=0)
        limit_checkpoints(cluster, "pair0", "1")
        cluster.run("host", "set-iqn", "db1", "--iqn", IQN)
        host_file = cluster.directory / "exported.toml"
        cluster.run("host", "export", "db1", "--output", host_file)
        secret = tomllib.loads(host_file.read_text())["host"]["iscsi_secret"]
        host = Host(cluster, "db1", IQN, secret)
        lun, old_volume = max(list_volumes_by_lun(cluster).items())
        host.find_lun(old_volume)
        assert host.log_in(0).write(lun, 0, b"f" * SECTOR_SIZE).status == GOOD

        roll_back_pair(cluster, "pair0")
        [pool] = cluster.wait_for_pools(OWNER, state="online")
        cluster.run("host", "set-iqn", "db1", "--iqn", IQN)
        new_volume = list_volumes_by_lun(cluster).get(lun, old_volume)
        cluster.run("volume", "map", new_volume, "db1")  # Ends the errors after the data loss.
        response = host.log_in(int(pool["current_owner"] != OWNER)).write(lun, 0, STALE_DATA)
        data = read_volume(cluster, SECTOR_SIZE, 0, new_volume)
        return new_volume != old_volume and data == STALE_DATA, (
            f"a write to LUN {lun} of '{old_volume}' has {response}, and '{new_volume}' starts "
            f"with {data[:4]!r}")


run_script(run_case)

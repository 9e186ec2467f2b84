"""Two writable volumes of one cluster have one UUID, so a host sees them as paths of one disk.

Trigger: a replication is deleted, and the destination keeps its copy under another name. The volume
is replicated again, and promoted. The new replica goes to the emptiest pool, which is another one.
Effect: both volumes have the same UUID, NGUID and SCSI device identifier, and different contents.
Linux joins them into one multipath device.
With --undelete, the old copy is deleted instead, and undeleted after the new replica exists.
--control purges the old copy, and keeps a clone of it, which has a new UUID.
"""

import os
import sys

from harness.iscsi_initiator import create_iscsi_host
from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import (delete_replication, list_volumes, start_replication, start_sites,
                                  try_command, write_volume)
from harness.sites import get_replication
from harness.units import MIB
from harness.waiting import poll_until, wait_until

DEVICE_IDENTIFICATION_CDB = bytes([0x12, 1, 0x83, 0, 255, 0])


def read_identifier_and_sector(host, volume):
    """Return the NAA designator and the first sector that an iSCSI login gets for volume."""
    lun = host.find_lun(volume)
    for controller_index in (0, 1):
        session = host.log_in(controller_index)
        page = session.execute(lun, DEVICE_IDENTIFICATION_CDB, read_size=255).data
        sector = session.read(lun, 0).data or session.read(lun, 0).data
        session.log_out()
        if sector:
            return bytes(page[8:8 + page[7]]).hex(), bytes(sector)
    raise AssertionError(f"no portal returns the first sector of {volume}")


def run_case(stack, directory):
    east, west = start_sites(stack, directory)
    east.create_volume("data", "16M")
    write_volume(east, "data", b"1" * 512 + os.urandom(8 * MIB))
    start_replication(east, west, "data")
    delete_replication(east, west)
    wait_until(lambda: any(int(pool["used_bytes"]) >= 8 * MIB for pool in west.get_pools()))
    if IS_CONTROL:
        west.run("volume", "clone", "old", "--from", "data")
        west.run("volume", "delete", "data", "--purge")
    elif "--undelete" in sys.argv:
        west.run("volume", "delete", "data")
    else:
        west.run("volume", "rename", "data", "old")
    write_volume(east, "data", b"2" * 512)
    if not (try_command(east, "replication", "create", "records", "--volume", "data",
                        "--to", "west", "--every", "1s")
            and poll_until(lambda: get_replication(west, "records").get("recovery_point"), 15)):
        return False, "the second replica is refused"
    west.run("replication", "promote", "records")
    if "--undelete" in sys.argv and not IS_CONTROL:
        if not try_command(west, "volume", "undelete", "data", "--as", "old"):
            return False, "the undeletion is refused"
    for volume in list_volumes(west):
        print(volume["name"], volume["pool"], volume["uuid"])
    host = create_iscsi_host(west, "db1")
    results = {}
    for name in ("old", "data"):
        west.run("volume", "map", name, "db1")
        results[name] = read_identifier_and_sector(host, name)
        print(f"{name}: SCSI identifier {results[name][0]}, first bytes {results[name][1][:4]}")
    if results["old"][0] == results["data"][0] and results["old"][1] != results["data"][1]:
        return True, "two LUNs of one host have the same SCSI identifier and different contents"
    return False, "the two LUNs have different identifiers"


run_scenario(run_case)

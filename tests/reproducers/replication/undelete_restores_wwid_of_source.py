"""A former replica returns from an undeletion with the WWID of the other site's volume.

Trigger: delete a promoted replica, change a host that it is mapped to (here `host set-group`), and
undelete it. --control leaves out the change of the host.
Effect: the WWID changes to that of the source's volume. The host's multipath alias no longer
matches, and a host with both sites' volumes joins them into one device.
Cause: DeletedAccessEditor::store_access() clears VolumeAccess, and does not restore
target_identity.
"""

import contextlib
import re
from pathlib import Path

from harness.cluster import Cluster
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, Verdict, run_scenario
from harness.script_sites import delete_replication, start_replication, start_sites


def get_wwid(site: Cluster, host: str) -> str:
    listing = site.run("iscsi", "list", "--host", host, "--json").stdout
    return str(re.findall(r'"wwid":\s*"([^"]+)"', listing)[0])


def run_case(stack: contextlib.ExitStack, directory: Path) -> Verdict:
    east, west = start_sites(stack, directory)
    start_replication(east, west, east.create_volume("data", "4M"))
    for site in (east, west):
        register_host(site, "db1")
        site.run("host", "set-iqn", "db1", "--iqn", "iqn.2026-01.org.example:db1")
        site.run("volume", "map", "data", "db1")
    west.run("replication", "promote", "records")
    delete_replication(east, west)
    source_wwid, initial_wwid = get_wwid(east, "db1"), get_wwid(west, "db1")
    west.run("volume", "delete", "data")
    if not IS_CONTROL:
        west.run("host", "set-group", "db1", "lab")
    west.run("volume", "undelete", "data")
    final_wwid = get_wwid(west, "db1")
    return final_wwid != initial_wwid, (f"the WWID was {initial_wwid} and is {final_wwid}; that "
                                        f"of the source is {source_wwid}")


if __name__ == "__main__":
    run_scenario(run_case)

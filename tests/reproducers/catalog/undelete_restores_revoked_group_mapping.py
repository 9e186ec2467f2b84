"""An undeletion maps a volume to a host that has left the volume's host group.

Trigger: a volume that is mapped to a host group is deleted. One host leaves the group, and another
joins it. The volume is undeleted.
Effect: the former member reads and writes the volume, and the new member has no mapping. Repeating
`host leave-group` or `volume unmap --host-group` does not remove the mapping.
--control changes the group after the undeletion.
"""

from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import list_volumes, read_volume, start_site, try_command, write_volume


def run_case(stack, directory):
    cluster = start_site(stack, directory)
    cluster.create_volume("data", "4M")
    write_volume(cluster, "data", b"P" * 4096)
    hosts = {name: register_host(cluster, name) for name in ("former", "member", "new")}
    for name in ("former", "member"):
        cluster.run("host", "set-group", name, "pharmacy")
    cluster.run("volume", "map", "data", "pharmacy", "--host-group")
    cluster.run("volume", "delete", "data")
    if IS_CONTROL:
        cluster.run("volume", "undelete", "data")
    cluster.run("host", "leave-group", "former")
    cluster.run("host", "set-group", "new", "pharmacy")
    if not IS_CONTROL and not try_command(cluster, "volume", "undelete", "data"):
        return False, "the undeletion is refused"
    print(f"the new member has a mapping: {bool(list_volumes(cluster, '--host', 'new'))}")
    try_command(cluster, "host", "leave-group", "former")
    try_command(cluster, "volume", "unmap", "data", "pharmacy", "--host-group")
    try:
        contents = read_volume(hosts["former"], "data", 4096)
        write_volume(hosts["former"], "data", b"X" * 4096)
    except AssertionError:
        return False, "the former member is refused"
    written = read_volume(cluster, "data", 4096)
    return True, f"the former member read {contents[:4]} and wrote {written[:4]}"


run_scenario(run_case)

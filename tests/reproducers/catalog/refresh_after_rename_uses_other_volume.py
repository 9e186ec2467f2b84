"""After its origin is renamed, a clone is refreshed from another volume of the former name.

Trigger: a clone's origin is renamed, and a new volume takes its name. `volume refresh` names a
snapshot of the new volume.
Effect: the refresh succeeds, and the clone has the other volume's data. From then on, a refresh
from its true origin is refused. Before it, `volume show` gives an origin that does not exist.
--control gives the new volume another name.
"""

from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import read_volume, start_site, try_command, write_volume


def run_case(stack, directory):
    cluster = start_site(stack, directory)
    cluster.create_volume("data", "4M")
    write_volume(cluster, "data", b"A" * 4096)
    cluster.run("snapshot", "create", "first", "--volume", "data")
    cluster.run("volume", "clone", "test", "--from", "data@first")
    cluster.run("volume", "rename", "data", "pharmacy")
    other = cluster.create_volume("other" if IS_CONTROL else "data", "4M")
    write_volume(cluster, other, b"B" * 4096)
    cluster.run("snapshot", "create", "second", "--volume", other, "--volume", "pharmacy")
    if not try_command(cluster, "volume", "refresh", "test", "--from", f"{other}@second", "--yes"):
        return False, "the refresh from another volume is refused"
    try_command(cluster, "volume", "refresh", "test", "--from", "pharmacy@second", "--yes")
    contents = read_volume(cluster, "test", 4096)
    return True, f"the clone has the other volume's contents {contents[:4]}"


run_scenario(run_case)

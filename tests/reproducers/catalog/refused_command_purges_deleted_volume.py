# Extended: the simulator has the case.
"""A command that is refused has already purged a deleted volume.

Trigger: a pool has a reserved volume and a deleted one, and lacks the space for another snapshot. A
`snapshot create` of two volumes uses a name that a snapshot of the second volume already has.
Effect: the command fails with "already exists", and the deleted volume is gone for good.
--control omits that command.
"""

import os

from harness.reproducer import IS_CONTROL, SetupError, run_scenario
from harness.script_sites import start_site, try_command, write_volume
from harness.units import MIB


def run_case(stack, directory):
    cluster = start_site(stack, directory)
    cluster.create_volume("data", "24M", options=("--reserve",))
    cluster.create_volume("log", "1M")
    cluster.run("snapshot", "create", "nightly", "--volume", "log")
    cluster.create_volume("records", "24M")
    for name in ("data", "records"):
        write_volume(cluster, name, os.urandom(24 * MIB))
    cluster.run("volume", "delete", "records")
    cluster.wait_for_checkpoint()
    if not IS_CONTROL and try_command(cluster, "snapshot", "create", "nightly", "--volume", "data",
                                      "--volume", "log"):
        raise SetupError("a second snapshot named nightly was created")
    is_undeleted = try_command(cluster, "volume", "undelete", "records")
    return not is_undeleted, f"the deleted volume {'remains' if is_undeleted else 'was purged'}"


run_scenario(run_case)

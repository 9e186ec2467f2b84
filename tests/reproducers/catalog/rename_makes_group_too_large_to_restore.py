# Extended: it renames 260 volumes, and the simulator has the case.
"""Renames make a group exceed its limit, so its snapshots can no longer be taken or restored.

Trigger: a group has 260 volumes with short names and a snapshot. Each volume gets a name of 63
characters.
Effect: every rename succeeds. `snapshot create --group` and `snapshot restore --group` are then
refused.
--control uses names of 20 characters.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import start_site, try_command

NAMES = [f"v{index}" for index in range(260)]


def run_case(stack, directory):
    cluster = start_site(stack, directory)

    def try_rename(name):
        new_name = name.ljust(20 if IS_CONTROL else 63, "x")
        return cluster.run("volume", "rename", name, new_name, expected_status=None).returncode == 0

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda name: cluster.create_volume(name, "1M"), NAMES))
        cluster.run("group", "create", "all",
                    *(word for name in NAMES for word in ("--volume", name)))
        cluster.run("snapshot", "create", "before", "--group", "all")
        rename_count = sum(executor.map(try_rename, NAMES))
    is_restored = try_command(cluster, "snapshot", "restore", "before", "--group", "all", "--yes")
    return not is_restored, f"after {rename_count} renames, the restore succeeds: {is_restored}"


run_scenario(run_case)

"""`apply` cannot create a group again whose volumes were deleted.

Promise: `apply` makes volumes and groups match a file, and a repetition continues (docs/apply.md).
Trigger: apply a file with a group, delete its volumes, and apply the file again. --control deletes
them with --purge.
Effect: each repetition fails, also with `--prune groups`, and the new volumes stay without their
group and its schedules. `group list` shows no such group, and --dry-run reports no obstacle.
Cause: the plan omits groups and schedules that have only deleted members, but these keep their
names.
"""

import contextlib
from pathlib import Path

from harness.reproducer import IS_CONTROL, Verdict, run_scenario
from harness.script_sites import start_site, try_command

MANIFEST = """
[[volumes]]
name = "data"
size = "4M"

[[groups]]
name = "db"
volumes = ["data"]
"""


def run_case(stack: contextlib.ExitStack, directory: Path) -> Verdict:
    site = start_site(stack, directory)
    path = directory / "manifest.toml"
    path.write_text(MANIFEST)
    site.run("apply", "-f", path)
    site.run("volume", "delete", "data", *(["--purge"] if IS_CONTROL else []))
    is_applied = any(try_command(site, "apply", "-f", path, *options)
                     for options in ((), (), ("--prune", "groups")))
    try_command(site, "apply", "-f", path, "--dry-run")
    try_command(site, "group", "list")
    return not is_applied, f"the file is {'applied' if is_applied else 'not applied'}"


if __name__ == "__main__":
    run_scenario(run_case)

"""An operator's token can remove a volume's locking schedule, which needs the role `administrator`.

Trigger: the only volume of a schedule is deleted, a schedule of that name is created for another
volume of its pool, and the first volume is undeleted. An operator may run all three commands.
Effect: the volume is back in service without its schedule. No command says so, and no alert can
fire.
--control gives the second schedule another name.
"""

from harness.reproducer import IS_CONTROL, SetupError, run_scenario
from harness.script_sites import start_site, try_command
from harness.tokens import create_operator


def run_case(stack, directory):
    cluster = start_site(stack, directory)
    for name in ("records", "scratch"):
        cluster.create_volume(name, "4M")
    cluster.run("schedule", "create", "hourly", "--volume", "records", "--every", "1h",
                "--keep", 48, "--lock", "2d")
    operator = create_operator(cluster, "operator")
    if try_command(operator, "schedule", "delete", "hourly"):
        raise SetupError("the role operator may run `schedule delete`")
    for arguments in (("volume", "delete", "records"),
                      ("schedule", "create", "other" if IS_CONTROL else "hourly",
                       "--volume", "scratch", "--every", "1h", "--keep", 1),
                      ("volume", "undelete", "records")):
        if not try_command(operator, *arguments):
            return False, f"`{' '.join(arguments[:2])}` is refused"
    schedules = cluster.run_json("schedule", "list")["schedules"]
    names = [schedule["name"] for schedule in schedules if "records" in schedule["volumes"]]
    return not names, f"the undeleted volume has the schedules {names}"


run_scenario(run_case)

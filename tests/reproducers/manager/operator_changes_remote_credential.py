"""An operator can revoke a remote's credential, which needs the role `administrator`.

Trigger: `host rotate remote.east` with an operator's token.
Effect: Every replication from that remote stops.
--control rotates an ordinary host.
"""

import time

from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, SetupError, run_scenario
from harness.script_sites import start_replication, start_sites, try_command
from harness.sites import get_replication, parse_time
from harness.tokens import create_operator
from harness.waiting import poll_until


def run_case(stack, directory):
    east, west = start_sites(stack, directory)
    east.create_volume("data", "4M")
    start_replication(east, west, "data")
    register_host(west, "db1")
    operator = create_operator(west, "operator")
    if try_command(operator, "remote", "export", "east", "--rotate",
                   "--output", directory / "r.json"):
        raise SetupError("the role operator may run `remote export --rotate`")
    try_command(operator, "host", "rotate", "db1" if IS_CONTROL else "remote.east",
                "--output", directory / "rotated.toml")
    rotation_time = time.time()
    if poll_until(lambda: parse_time(get_replication(west, "records")["recovery_point"])
                  > rotation_time, 15):
        return False, "the updates continue"
    try_command(east, "replication", "list")
    return True, "the operator's command has revoked the remote's credential"


run_scenario(run_case)

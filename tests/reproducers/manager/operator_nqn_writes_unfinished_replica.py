"""An operator can give a remote's host an NQN, whose initiator then writes incoming replicas.

Trigger: `host set-nqn remote.east --allow-nqn-alone`, and an NVMe write during a first copy.
Effect: The promoted replica differs from its source.
--control gives the NQN to an ordinary host.
"""

import os

from harness.hosts import register_host
from harness.nvme_initiator import get_namespace_id, wait_for_path
from harness.reproducer import IS_CONTROL, SetupError, run_scenario
from harness.script_sites import read_volume, start_sites, try_command, write_volume
from harness.sites import get_replication
from harness.tokens import create_operator
from harness.units import MIB
from harness.waiting import wait_until

NQN = "nqn.2027-01.test:db1"
CONTENTS = b"1" * 512 + os.urandom(8 * MIB)


def run_case(stack, directory):
    east, west = start_sites(stack, directory)
    west.create_volume("filler", "32M", "pair0-b", ("--reserve",))
    west.create_volume("newest", "1M")
    register_host(west, "db1")
    if not try_command(create_operator(west, "operator"), "host", "set-nqn",
                       "db1" if IS_CONTROL else "remote.east", "--nqn", NQN, "--allow-nqn-alone"):
        return False, "the NQN is refused"
    east.create_volume("data", "16M")
    write_volume(east, "data", CONTENTS)
    east.run("replication", "create", "records", "--volume", "data", "--to", "west",
             "--every", "1h", "--max-bandwidth", "1M")
    wait_until(lambda: int(west.get_pool()["used_bytes"]) >= MIB, "the first copy has begun")
    subsystem = west.run_json("nvme", "list")["subsystems"][0]
    path = wait_for_path(subsystem["addresses"][0], subsystem["nqn"], NQN)
    status = path.write_sector(get_namespace_id(west, "newest") + 1, b"X")
    print(f"the write has the status {status:#x}")
    if get_replication(west, "records").get("recovery_point"):
        raise SetupError("the first copy ended before the write")
    wait_until(lambda: get_replication(west, "records").get("recovery_point"))
    west.run("replication", "promote", "records")
    contents = read_volume(west, "data", len(CONTENTS))
    return contents != CONTENTS, f"the replica starts with {contents[:4]}, expected {CONTENTS[:4]}"


run_scenario(run_case)

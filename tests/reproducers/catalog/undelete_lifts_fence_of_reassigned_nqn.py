"""A fenced initiator writes again, if its NQN passes to another host while the volume is deleted.

Trigger: an initiator is fenced, and the volume is deleted. Its host is registered again under
another name, which is how a host is renamed. The volume is undeleted and mapped to that name.
Effect: the initiator's write succeeds. With the volume in service during the change, it gets
Reservation Conflict.
--control undeletes the volume before the host is registered again.
"""

from harness.nvme_initiator import NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, SetupError, run_scenario
from harness.script_sites import start_site, try_command


def run_case(stack, directory):
    cluster = start_site(stack, directory)
    cluster.create_volume("data", "4M")
    initiator = NvmeInitiator(cluster, "db1", "data")
    path = initiator.connect_path("pair0-a")
    first_status = path.write_sector(get_namespace_id(cluster, "data"), b"1")
    cluster.run("volume", "release", "data")
    if first_status != 0 or path.write_sector(get_namespace_id(cluster, "data"), b"2") == 0:
        raise SetupError("the initiator has not written and then been fenced")
    cluster.run("volume", "delete", "data")
    if IS_CONTROL:
        cluster.run("volume", "undelete", "data")
    cluster.run("host", "delete", "db1")
    cluster.run("host", "create", "pharmacy-db", "--nqn", initiator.nqn, "--allow-nqn-alone",
                "--output", directory / "pharmacy-db.toml")
    if not IS_CONTROL and not try_command(cluster, "volume", "undelete", "data"):
        return False, "the undeletion is refused"
    cluster.run("volume", "map", "data", "pharmacy-db")
    status = initiator.connect_path("pair0-a").write_sector(get_namespace_id(cluster, "data"), b"2")
    return status == 0, f"the fenced initiator's write has the status {status:#x}"


run_scenario(run_case)

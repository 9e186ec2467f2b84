"""An undeleted volume can be attached, and the first writer takes a free claim.

Trigger: a standby process calls open_volume() while another host writes the volume, and is refused
as documented. The writer stops. The volume is deleted by mistake and undeleted.
Effect: each further open_volume() of the standby fails with kNotFound, although the volume exists,
is mapped, has no writer, and the process has never had it open. Only a restart helps.
--control leaves the refused open_volume() out.
"""

from harness.client_processes import start_gateway, stop_gateway
from harness.hosts import register_host
from harness.library_shell import LibraryShell
from harness.reproducer import IS_CONTROL, SetupError, enter_cluster, run_scenario


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "4M")
    primary = register_host(cluster, "db1", "records")
    standby = LibraryShell(stack, directory, register_host(cluster, "db2", "records"))
    gateway = start_gateway(stack, primary, "records", directory / "nbd.sock")
    if not IS_CONTROL and standby.run_command("open records default").startswith("ok"):
        raise SetupError("the standby got the claim beside the gateway")
    stop_gateway(gateway)
    cluster.run("volume", "delete", "records")
    cluster.run("volume", "undelete", "records")
    replies = [standby.run_command("open records default") for _ in range(3)]
    if replies[-1].startswith("ok"):
        standby.require_success("write records standby")
        return False, "the standby opened the undeleted volume"
    return True, f"the standby cannot open the undeleted volume: {replies[-1]}"


run_scenario(run_case)

"""A gateway serves its socket without --reset, although another writer has claimed its volume.

The socket's record allows the claim generation to rise by 1 after a reboot, for the new boot's own
claim. A shared volume has no claim, so that allowance hides one of another writer from before the
volume was shared. --control omits the reboot.
"""

import subprocess

from harness.client_processes import is_listening, start_process
from harness.cluster import BUILD_DIRECTORY
from harness.gateway import Gateway
from harness.hosts import register_sharing_host
from harness.machines import make_machine
from harness.reproducer import IS_CONTROL, run_scenario, start_cluster
from harness.waiting import wait_until


def write_volume(view, socket_path=None):
    """The client sends no NBD_CMD_DISC, so the socket's record stays."""
    with Gateway(view, ["data"], socket_path=socket_path) as gateway:
        gateway.connect("data").pwrite(b"x" * 512, 0)


def check_attach_after_reboot(stack, directory):
    cluster = stack.enter_context(start_cluster(directory=directory))
    host = register_sharing_host(cluster, "db0", cluster.create_volume("data"))
    machine, socket_path = make_machine(host, "m0"), directory / "nbd.sock"
    write_volume(machine, socket_path)
    subprocess.run([*make_machine(cluster, "m1").command_prefix, BUILD_DIRECTORY / "append_records",
                    cluster.config_path, "data"], input=b"record", check=True)
    cluster.run("volume", "share", "data")
    if not IS_CONTROL:
        machine = make_machine(host, "m0")
    gateway = start_process(stack, machine.make_command("attach", "data", "--socket", socket_path),
                            stderr=subprocess.PIPE, text=True)
    wait_until(lambda: gateway.poll() is not None or is_listening(socket_path),
               "the gateway listens or exits")
    if gateway.poll() is None:
        return True, "the gateway serves a volume that another writer has claimed"
    error = gateway.stderr.read()
    assert "claimed by another writer" in error, error
    return False, "the attach was refused"


run_scenario(check_attach_after_reboot)

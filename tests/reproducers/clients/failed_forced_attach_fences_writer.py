"""`attach --force` replaces the writer. An attach that is refused should replace none.

Trigger: `attach records records@nightly --force`, while another host writes `records`.
Effect: the command fails because the snapshot is read-only, but it has already fenced the running
writer, whose client gets EPERM. No gateway serves the volume afterwards.
--control leaves the snapshot out.
"""

import subprocess

import nbd

from harness.client_processes import (connect_nbd, is_listening, make_block, start_gateway,
                                      start_process)
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.waiting import wait_until


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "4M")
    cluster.run("snapshot", "create", "records@nightly")
    start_gateway(stack, register_host(cluster, "db1", "records"), "records", directory / "1.sock")
    client = connect_nbd(directory / "1.sock", "records")
    client.pwrite(make_block("first"), 0)

    names = ["records"] if IS_CONTROL else ["records", "records@nightly"]
    socket_path = directory / "2.sock"
    command = register_host(cluster, "db2", *names).make_command("attach", *names, "--force",
                                                                 "--socket", socket_path)
    process = start_process(stack, command, stderr=subprocess.PIPE, text=True)
    wait_until(lambda: process.poll() is not None or is_listening(socket_path), "attach decides")
    if process.poll() is None:
        return False, "the forced attach serves the volume"
    message = process.stderr.read().strip()
    try:
        client.pwrite(make_block("second"), 0)
    except nbd.Error as error:
        return True, f"attach failed with '{message}', and the writer got: {error}"
    return False, "the refused attach has left the writer alone"


run_scenario(run_case)

"""QEMU with reconnect-delay survives a gateway restart, unless another writer has claimed the
volume.

QEMU is the only client that a volume has ever had. The volume was created as shared, and is
unshared. Then the gateway is restarted with SIGTERM.
--control writes once between `volume unshare` and the restart.
"""

import subprocess

from harness.client_processes import start_gateway, start_process, stop_gateway
from harness.hosts import register_sharing_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.waiting import wait_until


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M", "--shared")
    host = register_sharing_host(cluster, "db1", "records")
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, host, "records", socket_path)
    output_path = directory / "qemu.txt"
    qemu = start_process(
        stack,
        [
            "stdbuf",
            "-oL",
            "qemu-io",
            "--image-opts",
            (
                f"driver=nbd,export=records,server.type=unix,server.path={socket_path},"
                "reconnect-delay=86400"
            ),
        ],
        stdin=subprocess.PIPE,
        stdout=output_path.open("w"),
        stderr=subprocess.STDOUT,
        text=True,
        bufsize=1,
    )

    def write_block():
        """Return whether the write has succeeded."""
        count = output_path.read_text().count("wrote")
        qemu.stdin.write("write 0 4k\n")
        wait_until(
            lambda: output_path.read_text().count("wrote") > count
            or "failed" in output_path.read_text(),
            "QEMU's write ends",
        )
        return "failed" not in output_path.read_text()

    assert write_block()
    cluster.run("volume", "unshare", "records")
    if IS_CONTROL:
        assert write_block()
    stop_gateway(gateway)
    start_gateway(stack, host, "records", socket_path)
    if write_block():
        return False, "QEMU writes after the restart"
    return (
        True,
        "QEMU's write fails: "
        + (cluster.directory / "log" / "gateway.log").read_text().splitlines()[-1],
    )


run_scenario(run_case)

"""QEMU with reconnect-delay survives a restart of the gateway.

Another program fills the host's file system that holds the gateway's socket, such as /run. The
gateway is then killed and started again. QEMU's next request must complete. With --control, the
file system has free space.
"""

import json
import subprocess

from harness.generated_site import fill_file_system, run_site_script
from harness.reproducer import IS_CONTROL
from harness.waiting import poll_until, wait_until


def check_case(site):
    site.generate_config().start_nodes()
    site.create_volume("data")
    directory = site.mount_tmpfs(site.root / "run", "1M")
    socket_path = directory / "data.sock"
    gateway = site.start_gateway("data", socket_path=socket_path)
    qemu = site.start_process(
        "qemu",
        [
            "stdbuf",
            "-oL",
            "qemu-io",
            "--image-opts",
            (
                "driver=nbd,export=data,server.type=unix,"
                f"server.path={socket_path},reconnect-delay=86400"
            ),
        ],
        stdin=subprocess.PIPE,
        text=True,
        bufsize=1,
    )
    qemu.stdin.write("write -P 7 0 4k\n")
    wait_until(lambda: "wrote 4096" in site.read_log("qemu"), "QEMU's first write")
    if not IS_CONTROL:
        fill_file_system(directory)
    gateway.kill()
    gateway.wait()
    site.start_gateway("data", socket_path=socket_path)
    qemu.stdin.write("read -P 7 0 4k\n")
    has_resumed = poll_until(lambda: "read 4096" in site.read_log("qemu"), 30)
    last_message = json.loads(site.read_log("gateway").splitlines()[-1])["message"]
    return (
        not has_resumed,
        (
            f"QEMU's read {'completed' if has_resumed else 'still waits after 30 s'}; the gateway "
            f"logs: {last_message.replace(str(site.root), '')}"
        ),
    )


run_site_script(check_case)

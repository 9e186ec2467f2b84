# Known issue: shows in every run.
"""`pair drain` continues on another manager if its manager stops.

One of two managers has been upgraded from b565d36. It returns the plan of a drain, and stops during
the first move. The other manager completes that move, but rejects the member "from" of every
further one. The drain exits with 1, and leaves the remaining volumes in the pair.

--control upgrades both managers.
"""

import dataclasses
import os
import signal
import subprocess

from control_plane_support import IS_CONTROL, MIB, run_script, start_cluster, start_second_manager

from harness.gateway import Gateway
from harness.releases import build_release
from harness.waiting import wait_until


def list_moving_volumes(cluster):
    return [name for move in cluster.run_json("move", "list")["moves"] for name in move["volumes"]]


def run_case():
    with start_cluster(pair_count=2, pool_size="64M") as cluster:
        old_release = dataclasses.replace(cluster, binary=build_release("b565d36") / "pairstore")
        start_second_manager(cluster if IS_CONTROL else old_release)
        cluster.create_volume("first", "4M", "pair0-a")
        cluster.create_volume("second", "4M", "pair0-a")
        with Gateway(cluster, ["first"]) as gateway:
            gateway.connect("first").pwrite(os.urandom(4 * MIB), 0)

        command = cluster.make_command("pair", "drain", "pair0", "--max-bandwidth", "1M")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as drain:
            try:
                wait_until(lambda: list_moving_volumes(cluster), "the first move begins")
                drain.send_signal(signal.SIGSTOP)
                assert list_moving_volumes(cluster) == ["first"], "the first move has ended"
                cluster.run_dev("kill", "manager")
                drain.send_signal(signal.SIGCONT)
                _, error_output = drain.communicate(timeout=90)
            finally:
                drain.kill()
        print(error_output)
        remaining_names = [volume["name"]
                           for volume in cluster.run_json("volume", "list")["volumes"]
                           if volume["pool"].startswith("pair0-")]
        return bool(drain.returncode or remaining_names), (
            f"`pair drain pair0` exits with {drain.returncode} and leaves {remaining_names}")


run_script(run_case)

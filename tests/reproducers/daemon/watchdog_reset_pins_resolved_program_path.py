"""`rolling-restart` runs the program that a changed symbolic link names.

docs/cluster.md: "A controller executes the path by which it was started, so ... a symbolic link
[may be] changed". The watchdog restarts a hung controller by the resolved path. That controller
then executes the old file at every `rolling-restart`, which exits with 0.

--control leaves the hang out.
"""

import os
import shutil
import signal
import subprocess

from harness.cluster import BINARY, CONTROLLERS, Cluster
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.waiting import wait_until


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="64M", journal_size="32M")
        directory = cluster.directory.parent
        old_path, new_path = (shutil.copy(BINARY, directory / name) for name in ("old", "new"))
        link_path = directory / "pairstore"
        link_path.symlink_to(old_path)
        for name in CONTROLLERS:
            cluster.run("takeover", name)
            cluster.stop_node(name)
            pid_path = cluster.directory / "run" / f"{name}.pid"
            with (cluster.directory / "log" / f"{name}.log").open("ab") as log_file:
                subprocess.Popen(
                    Cluster(cluster.directory, binary=link_path).make_command(
                        "controller", name, "--pid-file", pid_path
                    ),
                    stdout=log_file,
                    stderr=log_file,
                )
            wait_for_repair(cluster)
            cluster.run("giveback", name)
        wait_for_repair(cluster)
        if not IS_CONTROL:
            process_id = cluster.get_process_id(CONTROLLERS[0])
            os.kill(process_id, signal.SIGSTOP)
            wait_until(lambda: cluster.is_running(CONTROLLERS[0])
                       and cluster.get_process_id(CONTROLLERS[0]) != process_id, "a reset", 30)
            wait_for_repair(cluster)
        link_path.unlink()
        link_path.symlink_to(new_path)
        result = cluster.run("rolling-restart", expected_status=None)
        programs = [
            os.path.basename(os.readlink(f"/proc/{cluster.get_process_id(name)}/exe"))
            for name in CONTROLLERS
        ]
        return (
            result.returncode == 0 and "old" in programs,
            f"status {result.returncode}, and the controllers run {programs}",
        )


run_script(check_case)

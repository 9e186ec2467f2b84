"""`rolling-restart` runs the new program on each controller.

docs/cluster.md: "Install the new program at the path of the old one". The operator keeps the old
file as a backup (`install --backup`, or `mv pairstore pairstore.old` and a copy). Each controller
then executes the renamed old file, because it takes the path from /proc/self/exe. The command exits
with 0, and `status` shows no version, so nothing reveals that the pair was not upgraded.

--control installs the new program without a backup.
"""

import os
import shutil
import subprocess

from harness.cluster import BINARY, CONTROLLERS, get_output
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync


def check_case():
    with make_cluster() as cluster:
        cluster.binary = shutil.copy(BINARY, cluster.directory.parent / "pairstore")
        start_with_sync(cluster, journal_size="32M")
        backup_options = [] if IS_CONTROL else ["--backup"]
        subprocess.run(["install", *backup_options, BINARY, cluster.binary], check=True)
        result = cluster.run("rolling-restart", expected_status=None)
        print(f"rolling-restart: status {result.returncode}: {get_output(result)}")
        paths = {name: f"/proc/{cluster.get_process_id(name)}/exe" for name in CONTROLLERS}
        old_programs = {
            name: os.path.basename(os.readlink(path))
            for name, path in paths.items()
            if not os.path.samefile(path, cluster.binary)
        }
        return (
            result.returncode == 0 and bool(old_programs),
            f"status {result.returncode}, controllers with the old program: {old_programs}",
        )


run_script(check_case)

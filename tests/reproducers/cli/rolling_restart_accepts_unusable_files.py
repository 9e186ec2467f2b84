"""A controller refuses to restart if its program file or cluster file is unusable.

Each case makes one change and runs `rolling-restart`. The controller stops, executes the program
and exits, so the pair is left without a mirror and cannot survive a failure.

  journal_size  The cluster file has a larger journal_size. `status` itself then says "copy it to
                the controllers and run `pairstore rolling-restart`".
  key_file      The key file has mode 0644, which the controller refuses at startup.
  program       The program file is truncated, as after an interrupted copy.

--control changes only scrub.interval.
"""

import os
import shutil

from harness.cluster import BINARY, get_output
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync


def truncate_program(cluster):
    cluster.binary.unlink()
    with BINARY.open("rb") as program:
        cluster.binary.write_bytes(program.read(1 << 20))
    cluster.binary.chmod(0o755)


CHANGES = {
    "journal_size": lambda cluster: cluster.edit_config(
        "^journal_size = .*", 'journal_size = "64M"'
    ),
    "key_file": lambda cluster: os.chmod(cluster.directory / "encryption-key", 0o644),
    "program": truncate_program,
}
CONTROL_CHANGES = {
    "scrub.interval": lambda cluster: cluster.edit_config('^interval = "1h"', 'interval = "2h"')
}


def check_case():
    fatal_changes = []
    for name, apply_change in (CONTROL_CHANGES if IS_CONTROL else CHANGES).items():
        with make_cluster() as cluster:
            cluster.binary = shutil.copy(BINARY, cluster.directory.parent / "pairstore")
            start_with_sync(cluster, journal_size="32M")
            apply_change(cluster)
            cluster.binary = BINARY
            print(f"== {name}")
            print(
                *(
                    line
                    for line in cluster.run("status").stdout.splitlines()
                    if line.startswith("pair0-a-pool0") and "not in effect" in line
                )
            )
            result = cluster.run("rolling-restart", "--timeout", "8s", expected_status=None)
            print(f"rolling-restart: status {result.returncode}: {get_output(result)}")
            if not cluster.is_running("pair0-a"):
                print("pair0-a has exited:", cluster.get_pool()["takeover_obstacle"])
                fatal_changes.append(name)
    return bool(fatal_changes), f"changes with which pair0-a restarted and exited: {fatal_changes}"


run_script(check_case)

"""A group that `snapshot create` accepts can be restored in one command.

Both commands have the limit of 16 KiB, but the manager then adds a success record of about 200
bytes to a restore. A group of 248 volumes with the longest names is created, and its restore fails
with "message has 16432 bytes; the limit is 16384".

--control uses 240 volumes.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.cluster import get_output
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync

MAX_NAME_LENGTH = 63
VOLUME_COUNT = 240 if IS_CONTROL else 248


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, journal_size="32M")
        names = [f"{index:03}".ljust(MAX_NAME_LENGTH, "v") for index in range(VOLUME_COUNT)]
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(lambda name: cluster.create_volume(name, "1M"), names))
        arguments = ["s" * MAX_NAME_LENGTH, *(f"--volume={name}" for name in names)]
        creation = cluster.run("snapshot", "create", *arguments,
                               expected_status=0 if IS_CONTROL else None)
        if creation.returncode != 0:
            assert "limit" in get_output(creation), get_output(creation)
            return False, f"the creation was refused: {get_output(creation)}"
        restore = cluster.run("snapshot", "restore", *arguments, "--yes", expected_status=None)
        return restore.returncode != 0, f"restore: status {restore.returncode} {restore.stderr}"


run_script(check_case)

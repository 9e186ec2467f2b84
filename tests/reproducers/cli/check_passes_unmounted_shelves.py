"""`check` changes nothing, and prints each defect and then exits with 1.

All nodes are stopped, and the three shelf directories are empty, as if their file systems were not
mounted or a file-level restore had failed. `check` creates, labels and preallocates every disk file
in the mount points, and then reports "no defects" and exits with 0 for a pool of which it found
nothing.

--control leaves the shelves' files in their directories.
"""

import os

from harness.attachment import Attachment, write_bytes
from harness.cluster import SHELVES, get_output
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.units import MIB


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="64M", settings={"shelf.preallocate": "true"},
                        journal_size="32M")
        cluster.create_volume("records", "8M")
        with Attachment(cluster, "records") as handle:
            write_bytes(handle, os.urandom(8 * MIB))
        cluster.wait_for_checkpoint()
        cluster.run_dev("down")
        for shelf in [] if IS_CONTROL else SHELVES:
            (cluster.directory / shelf).rename(cluster.directory.parent / shelf)
            (cluster.directory / shelf).mkdir()
        old_paths = set(cluster.directory.glob("*-shelf?/*"))
        result = cluster.run("check", expected_status=None)
        print(get_output(result))
        new_paths = set(cluster.directory.glob("*-shelf?/*")) - old_paths
        allocated_bytes = sum(path.stat().st_blocks * 512 for path in new_paths)
        return (
            bool(new_paths) or (result.returncode == 0) != IS_CONTROL,
            (
                f"`check` exited with {result.returncode} and created {len(new_paths)} files of "
                f"{allocated_bytes // MIB} MiB"
            ),
        )


run_script(check_case)

#!/usr/bin/python3
"""A reservation that is refused for lack of space still purges a deleted volume.

The pool counts the blocks that the deleted volume shares with its snapshot as space that a purge
could free. The purge frees only the 1 MiB written since the snapshot, which is then lost.
"""

import os

from harness.attachment import Attachment, write_bytes
from harness.reproducer import IS_CONTROL, SetupError, run_script, start_cluster
from harness.units import MIB


def overwrite_volume(cluster, length):
    with Attachment(cluster, "records") as handle:
        write_bytes(handle, os.urandom(length))
    cluster.wait_for_checkpoint()


def run_case():
    with start_cluster(pool_size="64M") as cluster:
        cluster.create_volume("records", "30M")
        overwrite_volume(cluster, 30 * MIB)
        cluster.run("snapshot", "create", "nightly", "--volume", "records")
        overwrite_volume(cluster, MIB)
        cluster.run("volume", "delete", "records")
        # The pool has 33 MiB free. 1T exceeds even the sum of the deleted volume's blocks.
        result = cluster.run("volume", "create", "reserved", "--controller", "pair0-a", "--reserve",
                             "--size", "1T" if IS_CONTROL else "50M", expected_status=1)
        if "would reserve" not in result.stderr:
            raise SetupError(f"unexpected refusal: {result.stderr}")
        result = cluster.run("volume", "undelete", "records", expected_status=None)
        if result.returncode:
            return True, f"after the refused reservation: {result.stderr.strip()}"
        return False, "the volume was undeleted after the refused reservation"


if __name__ == "__main__":
    run_script(run_case)

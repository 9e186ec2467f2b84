# Known issue: shows in some runs.
"""A neighbour's commands do not stall a volume.

On slow shelves, clones of a sparse volume are trimmed. A trim of one block that another volume
shares with its snapshot then waits until their hole entries are stored, although the journal has
room.

--control does not trim the clones.
"""

import time

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.moves import limit_checkpoints
from harness.reproducer import IS_CONTROL, run_script, start_cluster

BLOCK_SIZE = 4096
STRIDE = 256 << 10
TEMPLATE_SIZE = 1024 * STRIDE
CLONES = [f"clone{index}" for index in range(16)]
TIMEOUT_SECONDS = 10


def wait_for_completion(handle, timeout_seconds):
    """Return False if a request of handle is still in flight after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while handle.aio_in_flight() and time.monotonic() < deadline:
        handle.poll(100)
    return handle.aio_in_flight() == 0


def run_case():
    settings = {"journal.sync": "false", **STALL_TOLERANT_SETTINGS}
    with start_cluster(pool_size="8M", settings=settings) as cluster:
        cluster.create_volume("template", str(TEMPLATE_SIZE))
        cluster.create_volume("records", "1M")
        with Gateway(cluster, ["template", "records"]) as gateway:
            gateway.connect("records").pwrite(b"r" * BLOCK_SIZE, 0)
            handle = gateway.connect("template")
            for offset in range(0, TEMPLATE_SIZE, STRIDE):
                handle.aio_pwrite(b"t" * BLOCK_SIZE, offset)
            assert wait_for_completion(handle, 60), "the template's writes did not complete"
        cluster.run("snapshot", "create", "records@nightly")
        for name in CLONES:
            cluster.run("volume", "clone", name, "--from", "template")
        cluster.wait_for_pools(journal_used_bytes=0)
        with Gateway(cluster, ["records", *CLONES]) as gateway:
            handle = gateway.connect("records")
            clone_handles = [gateway.connect(name) for name in CLONES]
            limit_checkpoints(cluster, "pair0", "4K")
            for clone_handle in [] if IS_CONTROL else clone_handles:
                clone_handle.aio_trim(TEMPLATE_SIZE, 0)
                wait_for_completion(clone_handle, 0.1)
            handle.aio_trim(BLOCK_SIZE, 0)
            is_complete = wait_for_completion(handle, TIMEOUT_SECONDS)
            limit_checkpoints(cluster, "pair0", "0")
            gateway.process.kill()
        return not is_complete, f"the trim completed within {TIMEOUT_SECONDS} s: {is_complete}"


run_script(run_case)

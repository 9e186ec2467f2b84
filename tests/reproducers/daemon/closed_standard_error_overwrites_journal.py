"""A controller's log lines never reach its journal.

pair0-b is started with standard output and standard error closed (`>&- 2>&-`). A shelf restarts a
few times, which pair0-b logs. A host writes 64 blocks, pair0-a crashes, and the host reads them
back. A refusal to start would also be right. With --control, both descriptors are /dev/null.

The case uses journal.sync = false, so that the journal of pair0-b is the only copy after the crash,
and checkpoint.interval = 10s. With --defaults it uses neither, and the disk log repairs the damage.
"""

import os
import signal
import sys
import threading
import time

import nbd

from harness.attachment import connect_uri
from harness.cluster import get_output
from harness.generated_site import run_site_script
from harness.reproducer import IS_CONTROL
from harness.units import BLOCK_SIZE

BLOCK_COUNT = 64


def check_case(site):
    redirection = ">/dev/null 2>/dev/null" if IS_CONTROL else ">&- 2>&-"
    settings = (
        {} if "--defaults" in sys.argv else {"journal.sync": "false", "checkpoint.interval": "10s"}
    )
    site.generate_config(settings=settings)
    try:
        site.start_nodes({"pair0-b": ["sh", "-c", f'exec "$@" {redirection}', "sh"]})
    except (AssertionError, TimeoutError):
        if site.processes["pair0-b"].poll() in (1, 2) and not IS_CONTROL:
            return False, "the controller refuses to start"
        raise
    site.create_volume("data")
    gateway = site.start_gateway("data")
    handle = connect_uri(gateway.uri)
    for _ in range(10):
        site.stop_node("pair0-shelf2")
        site.start_node("pair0-shelf2")
        time.sleep(1)
    site.wait_for_redundancy()
    time.sleep(2)
    blocks = [os.urandom(BLOCK_SIZE) for _ in range(BLOCK_COUNT)]
    for index, block in enumerate(blocks):
        handle.pwrite(block, index * BLOCK_SIZE)
    site.stop_node("pair0-a", signal.SIGKILL)
    time.sleep(3)
    line_count = (site.data_directory / "pair0-b" / "journal").read_bytes().count(b'"component":')
    outcomes = {}

    def read_blocks():
        for index, block in enumerate(blocks):
            try:
                is_equal = handle.pread(BLOCK_SIZE, index * BLOCK_SIZE) == block
                outcomes[index] = "correct" if is_equal else "wrong"
            except nbd.Error:
                outcomes[index] = "failed"

    reader = threading.Thread(target=read_blocks, daemon=True)
    reader.start()
    reader.join(20)
    print(get_output(site.run("status")))
    counts = {name: list(outcomes.values()).count(name) for name in ("correct", "wrong", "failed")}
    return (
        line_count > 0 or counts["correct"] < BLOCK_COUNT,
        f"the journal holds {line_count} log lines; reads of {BLOCK_COUNT} acknowledged blocks:"
        f" {counts}"
        + (
            f"; the read of block {len(outcomes)} still waits after 20 s"
            if reader.is_alive()
            else ""
        ),
    )


run_site_script(check_case)

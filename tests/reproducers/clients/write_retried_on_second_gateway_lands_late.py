# Known issue: shows in every run.
"""A read returns the latest acknowledged write.

Case: a client has connections to two gateways of a shared volume, as with dm-multipath. Gateway 1
is paused. The client sends A to it, times out, retries A on gateway 2, and then writes B there.
Both are acknowledged. Gateway 1 resumes and applies A, which undoes B.

--control closes the connection to gateway 1 before the retry.
"""

import signal
import time

import nbd

from harness.gateway import Gateway
from harness.log_damage import VOLUME
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.threads import freeze_process
from harness.units import BLOCK_SIZE


def run_case():
    with start_manual_cluster() as cluster:
        cluster.create_volume(VOLUME, "4M")
        cluster.run("volume", "share", VOLUME)
        with (Gateway(cluster, [VOLUME], "--allow-duplicate-writes") as first,
              Gateway(cluster, [VOLUME], "--allow-duplicate-writes") as second):
            first_handle, second_handle = first.connect(VOLUME), second.connect(VOLUME)
            first_handle.pwrite(b"0" * BLOCK_SIZE, 0)
            freeze_process(first.process)
            first_handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"A" * BLOCK_SIZE)), 0)
            time.sleep(1)
            if IS_CONTROL:
                del first_handle
            for value in (b"A", b"B"):
                second_handle.pwrite(value * BLOCK_SIZE, 0)
            assert second_handle.pread(BLOCK_SIZE, 0) == b"B" * BLOCK_SIZE
            first.process.send_signal(signal.SIGCONT)
            time.sleep(2)
            value = bytes(second_handle.pread(BLOCK_SIZE, 0)[:1])
        return value != b"B", f"the last acknowledged write is b'B', and the block holds {value}"


run_script(run_case)

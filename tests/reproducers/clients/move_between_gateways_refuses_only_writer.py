"""The only writer of a volume can move to another gateway and back without an error.

Case: two gateways of one machine share a volume. A process sends eight writes to gateway 1,
closes the connection without reading the replies, and repeats them on gateway 2. It later returns
to gateway 1, where every write gets EPERM: "the volume has been shared with another writer of this
machine". That writer is the process itself.

--control reads the replies before it closes the first connection.
"""

import select

import nbd

from harness.gateway import Gateway
from harness.log_damage import VOLUME
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE

WRITE_COUNT = 8


def run_case():
    with start_manual_cluster() as cluster:
        cluster.create_volume(VOLUME, "4M")
        cluster.run("volume", "share", VOLUME)
        with (Gateway(cluster, [VOLUME], "--allow-duplicate-writes") as first,
              Gateway(cluster, [VOLUME], "--allow-duplicate-writes") as second):
            handle = first.connect(VOLUME)
            handle.pwrite(b"0" * BLOCK_SIZE, 0)
            buffer = nbd.Buffer.from_bytearray(bytearray(b"A" * BLOCK_SIZE))
            for index in range(WRITE_COUNT):
                handle.aio_pwrite(buffer, index * BLOCK_SIZE)
            while IS_CONTROL and handle.aio_in_flight():
                handle.poll(-1)
            assert IS_CONTROL or select.select([handle.aio_get_fd()], [], [], 30)[0]
            del handle
            handle = second.connect(VOLUME)
            for index in range(WRITE_COUNT):
                handle.pwrite(b"A" * BLOCK_SIZE, index * BLOCK_SIZE)
            handle.shutdown()
            try:
                first.connect(VOLUME).pwrite(b"B" * BLOCK_SIZE, 0)
            except nbd.Error as error:
                return True, f"a new write on the first gateway got {error.errno}"
        return False, "a new write on the first gateway succeeded"


run_script(run_case)

# Extended: it depends on timing. ConnectionOrderTest covers the bug.
"""Without a failure, no request stalls for over 15 s; a client that does not read its replies
cannot block the requests of others.

Trigger: a second libnbd client of a volume queues 32 reads of 1 MiB and nbd_aio_disconnect(), and
is then paused, or writes to a blocked pipe, before it has read the replies.
Effect: every request of the volume's other connections waits, without a bound, although the pool is
idle. It ends only when the reader continues or exits.
--control leaves nbd_aio_disconnect() out.
"""

import time

import nbd

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, enter_cluster, run_scenario


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "64M")
    start_gateway(stack, cluster, "records", directory / "nbd.sock")
    database = connect_nbd(directory / "nbd.sock", "records")
    database.pwrite(make_block("first"), 0)
    reader = connect_nbd(directory / "nbd.sock", "records")
    buffers = [nbd.Buffer(1 << 20) for _ in range(32)]
    for index, buffer in enumerate(buffers):
        reader.aio_pread(buffer, index << 20)
    if not IS_CONTROL:
        reader.aio_disconnect()
    time.sleep(1)

    start_time = time.monotonic()
    cookie = database.aio_pwrite(make_block("second"), 0)
    while time.monotonic() - start_time < PAUSE_LIMIT_SECONDS + 5:
        database.poll(100)
        if database.aio_command_completed(cookie):
            return False, f"the write took {time.monotonic() - start_time:.2f} s"
    return True, f"the write is unanswered after {PAUSE_LIMIT_SECONDS + 5} s"


run_scenario(run_case)

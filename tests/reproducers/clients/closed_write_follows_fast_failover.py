# Extended: it depends on timing.
"""After a shared volume's client changes gateways, no write that it left unanswered is applied
after its first write there, if it has closed the old connection.

Trigger: a client has written through two gateways. Gateway 1, which also has an idle connection, is
paused for less than 100 ms. The client sends OLD there, closes that connection, writes another
block through gateway 2, and reads OLD's block.
Effect: the block changes to OLD after that read.
Cause: GatewayWriteHistory refuses a write to another range only after kSilenceTimeout, and
Transmission no longer discards the input of a closed connection that had siblings.
--control waits 0.3 s before the gateway continues.
"""

import signal
import time

from harness.client_processes import connect_nbd, describe_block, make_block, start_gateway
from harness.hosts import register_sharing_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

ATTEMPT_COUNT = 10


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "4M", options=["--shared"])
    host = register_sharing_host(cluster, "db1", "records")
    gateway = start_gateway(stack, host, "records", directory / "1.sock")
    start_gateway(stack, host, "records", directory / "2.sock")
    idle = connect_nbd(directory / "1.sock", "records")
    second = connect_nbd(directory / "2.sock", "records")
    second.pwrite(make_block("other"), BLOCK_SIZE)
    late_count = 0
    for _ in range(ATTEMPT_COUNT):
        first = connect_nbd(directory / "1.sock", "records")
        first.pwrite(make_block("INITIAL"), 0)
        gateway.send_signal(signal.SIGSTOP)
        time.sleep(0.01)
        first.aio_pwrite(make_block("OLD"), 0)
        del first  # Closes the socket.
        second.pwrite(make_block("other"), BLOCK_SIZE)
        content = describe_block(second.pread(BLOCK_SIZE, 0))
        time.sleep(0.3 if IS_CONTROL else 0)
        gateway.send_signal(signal.SIGCONT)
        time.sleep(0.3)
        late_count += describe_block(second.pread(BLOCK_SIZE, 0)) != content
    idle.shutdown()
    return late_count > 0, f"the block changed after {late_count} of {ATTEMPT_COUNT} failovers"


run_scenario(run_case)

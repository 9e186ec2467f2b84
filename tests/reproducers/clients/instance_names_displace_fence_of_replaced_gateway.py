# Extended: it takes minutes.
"""A replaced gateway's write never applies after its successor's.

Case: a gateway is paused with an unanswered write until its session has expired. A successor on the
same socket path overwrites the block, and crashes. Other gateways then start and stop until more
than 4,096 instance names of the pool have ended; a gateway has one for each volume. The first
gateway resumes, and its old write undoes the successor's.

--control starts 3 other gateways instead of 72.
"""

import signal
import time

import nbd

from harness.gateway import Gateway
from harness.log_damage import OWNER, VOLUME, read_volume
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.threads import freeze_process
from harness.units import BLOCK_SIZE


def run_case():
    with start_manual_cluster({"session.expiry": "2s"}) as cluster:
        cluster.create_volume(VOLUME, "4M")
        other_volumes = [cluster.create_volume(f"other{index}", "1M") for index in range(64)]
        cluster.run_dev("kill", "manager")  # It keeps a session of its own.
        with Gateway(cluster, [VOLUME]) as paused:
            handle = paused.connect(VOLUME)
            handle.pwrite(b"0" * BLOCK_SIZE, 0)
            freeze_process(paused.process)
            cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"A" * BLOCK_SIZE)), 0)
            cluster.wait_for_pools(OWNER, session_count=0)
            paused.socket_path.unlink()
            with Gateway(cluster, [VOLUME], socket_path=paused.socket_path) as successor:
                successor.connect(VOLUME).pwrite(b"B" * BLOCK_SIZE, 0)
                successor.process.kill()
            cluster.wait_for_pools(OWNER, session_count=0)
            for _ in range(3 if IS_CONTROL else 72):
                with Gateway(cluster, other_volumes) as gateway:
                    for volume in other_volumes:  # Waits for the volume's session.
                        gateway.connect(volume).shutdown()
            cluster.wait_for_pools(OWNER, session_count=0)
            paused.process.send_signal(signal.SIGCONT)
            deadline = time.monotonic() + 20
            try:
                while not handle.aio_command_completed(cookie) and time.monotonic() < deadline:
                    handle.poll(100)
            except nbd.Error as error:
                print(f"the old write failed: {error}")
            value = read_volume(cluster, BLOCK_SIZE, 0)[:1]
        return value != b"B", f"the last acknowledged write is b'B', and the block holds {value}"


run_script(run_case)

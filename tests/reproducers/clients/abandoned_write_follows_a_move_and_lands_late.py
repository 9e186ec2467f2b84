"""After a client moves to another gateway, no old write follows its first write there, if the old
gateway has no other client of the volume.

A volume has just moved to another pair, whose controllers are then paused for two seconds. A
client's write to gateway 1 waits there for the destination. The client closes its socket without
NBD_CMD_DISC, and gets a newer write acknowledged through gateway 2. Gateway 1 does not drop a write
that waits for a move, and applies it afterwards.
--control creates the volume in that pair and does not move it.
"""

import time

import nbd

from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster

BLOCK_SIZE = 4096
DESTINATION_NODES = ("pair1-a-watchdog", "pair1-b-watchdog", "pair1-a", "pair1-b")


def run_trial(cluster, volume):
    cluster.create_volume(volume, "1M", "pair1-a" if IS_CONTROL else "pair0-a")
    cluster.run("volume", "share", volume)
    with Gateway(cluster, [volume], "--allow-duplicate-writes") as first:
        client = first.connect(volume)
        client.pwrite(b"0" * BLOCK_SIZE, 0)
        if not IS_CONTROL:
            cluster.run("volume", "move", volume, "--to", "pair1-a")
        with Gateway(cluster, [volume], "--allow-duplicate-writes") as second:
            new_client = second.connect(volume)
            cluster.run_dev("pause", *DESTINATION_NODES)
            client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"1" * BLOCK_SIZE)), 0)
            time.sleep(1)
            del client  # Closes the socket.
            time.sleep(0.2)
            cookie = new_client.aio_pwrite(
                nbd.Buffer.from_bytearray(bytearray(b"2" * BLOCK_SIZE)), 0
            )
            cluster.run_dev("resume", *DESTINATION_NODES)
            while not new_client.aio_command_completed(cookie):
                new_client.poll(100)
            time.sleep(2)
            return bytes(new_client.pread(BLOCK_SIZE, 0)[:1])


def check_write_order():
    with start_cluster("--pairs", 2, pool_size="512M", journal_size="32M") as cluster:
        values = [run_trial(cluster, f"data{index}") for index in range(4)]
    return (
        set(values) != {b"2"},
        f"each acknowledged write stored b'2', and the blocks now hold {values}",
    )


run_script(check_write_order)

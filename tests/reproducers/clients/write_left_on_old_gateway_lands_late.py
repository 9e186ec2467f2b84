"""After a client moves to another gateway, no old write follows its first write there, if the old
gateway has no other client of the volume.

No node fails. A client's writes wait in gateway 1 for the volume's IOPS limit. The client sends
NBD_CMD_DISC, closes the socket, connects to gateway 2, and gets a newer write to one of those
blocks acknowledged and read back. Gateway 1 then resumes its suspended session and applies the old
write, which undoes the acknowledged one.
--control closes the socket without NBD_CMD_DISC.
"""

import time

import nbd

from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster

BLOCK_SIZE = 4096


def check_write_order():
    with start_cluster(pool_size="512M", journal_size="32M") as cluster:
        cluster.create_volume("data")
        cluster.run("volume", "share", "data")
        with (Gateway(cluster, ["data"], "--allow-duplicate-writes") as first,
              Gateway(cluster, ["data"], "--allow-duplicate-writes") as second):
            client = first.connect("data")
            client.pwrite(b"0" * BLOCK_SIZE, 0)
            cluster.run("volume", "limit", "data", "--iops", 20)
            old_data = nbd.Buffer.from_bytearray(bytearray(b"1" * BLOCK_SIZE))
            for index in reversed(range(100)):
                client.aio_pwrite(old_data, index * BLOCK_SIZE)
            if not IS_CONTROL:
                client.aio_disconnect()
            while client.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
                client.poll(100)
            time.sleep(0.2)
            del client  # Closes the socket.

            client = second.connect("data")
            client.pwrite(b"2" * BLOCK_SIZE, 0)
            assert client.pread(BLOCK_SIZE, 0) == b"2" * BLOCK_SIZE
            time.sleep(7)
            value = bytes(client.pread(BLOCK_SIZE, 0)[:1])
    return value != b"2", f"the acknowledged write stored b'2', and the block now holds {value}"


run_script(check_write_order)

"""Another boot that takes a volume fences the old boot, also after a move.

An iSCSI host writes and logs out, and the volume moves. A clone at another address logs in to both
controllers, takes the volume, writes N and logs out. The original logs in again, and writes O.
--control creates the volume in the destination, and leaves the move out.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import sys
import time

from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost, read_first_byte


def connect_and_write(host, source_host, character):
    paths = [host.connect_path(index, source_host) for index in range(2)]
    time.sleep(1)
    result = paths[0].write_sector(character)
    for path in paths:
        path.disconnect()
    time.sleep(1)
    return result


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, "--pairs", "2", pool_size="128M")
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records", controller="pair1-a" if IS_CONTROL else "pair0-a")
    host = ScriptedHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    assert connect_and_write(host, "127.0.1.10", "1") == "ok"
    if not IS_CONTROL:
        cluster.run("volume", "move", "records", "--to", "pair1-a")
        host.locate_volume()
    assert connect_and_write(host, "127.0.1.20", "N") == "ok"
    result = connect_and_write(host, "127.0.1.10", "O")
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", f"the replaced machine's write got {result!r}; the sector holds {value!r}"


run_scenario(run_case)

"""The only machine of a host keeps writing its volume after a move and a move back.

One iSCSI machine reaches pair0 from 127.0.1.10 and pair1 from 127.0.2.10, as with one subnet for
each pair. It writes in pair0, then in pair1 after a move, and is refused as fenced once the volume
has moved back.
--control uses one address for both pairs.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import sys
import time

from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost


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
    cluster.create_volume("records", controller="pair0-a")
    host = ScriptedHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    assert connect_and_write(host, "127.0.1.10", "1") == "ok"
    cluster.run("volume", "move", "records", "--to", "pair1-a")
    host.locate_volume()
    assert connect_and_write(host, "127.0.1.10" if IS_CONTROL else "127.0.2.10", "2") == "ok"
    cluster.run("volume", "move", "records", "--to", "pair0-a")
    host.locate_volume()
    result = connect_and_write(host, "127.0.1.10", "3")
    return result != "ok", f"the write after the move back got {result!r}"


run_scenario(run_case)

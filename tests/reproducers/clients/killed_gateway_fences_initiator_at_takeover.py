"""The other processes of a writer may write too, and a takeover is a pause, never an error.

An iSCSI host with two storage networks has been through a takeover and a giveback. A gateway of the
same machine attaches the volume and is killed. At the next takeover the pool takes the initiator's
path for a replaced boot, because it is a former path and the dead gateway has the other network's
address. The initiator is fenced at once, and its writes fail with RESERVATION CONFLICT.
--control leaves the first takeover and giveback out.
--nvme uses NVMe/TCP.
"""

import dataclasses
import sys

from client_support import IS_CONTROL, run_scenario, start_cluster, start_gateway
from writer_support import StockHost

ADDRESSES = ("127.0.0.1", "127.0.2.10")  # The gateway connects from the first.


def run_case(stack, directory):
    cluster = start_cluster(stack, directory, settings={"giveback.automatic": "false"})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = StockHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    paths = [host.connect_path(index, address) for index, address in enumerate(ADDRESSES)]
    assert paths[0].write_sector("1") == "ok"
    if not IS_CONTROL:
        cluster.run("takeover", "pair0-a")
        assert paths[1].write_sector("2") == "ok"
        cluster.wait_for_pools(takeover_possible=True)
        cluster.run("giveback", "pair0-a")
        assert paths[0].write_sector("3") == "ok"
    view = dataclasses.replace(cluster, host_file=host.host_file)
    start_gateway(stack, view, "records", directory / "nbd.sock").kill()
    assert paths[0].write_sector("4") == "ok"
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("takeover", "pair0-a", "--ignore-host-paths")
    result = paths[1].write_sector("5")
    fences = cluster.run_json("volume", "show", "records").get("fences")
    return result != "ok", f"the write after the takeover got {result!r}; the fences are {fences}"


run_scenario(run_case)

"""`attach --force` lifts a fence only for the writer that runs it.

db1's iSCSI initiator holds the volume, and db2 takes it with `attach --force` and writes N. Later a
maintenance machine with db1's host file runs `attach --force`, and exits. The fenced initiator then
reconnects, as after any takeover or network error, and its queued write O is applied.
--control gives the maintenance machine a host file of its own.
--nvme uses NVMe/TCP.
"""

import dataclasses
import sys

from harness.client_processes import connect_nbd, make_block, start_gateway, stop_gateway
from harness.hosts import register_host
from harness.machines import make_machine
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost, read_first_byte


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = ScriptedHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    path = host.connect_path(0, "127.0.1.10")
    assert path.write_sector("1") == "ok"

    db2 = register_host(cluster, "db2", "records")
    gateway = start_gateway(stack, db2, "records", directory / "db2.sock", "--force")
    client = connect_nbd(directory / "db2.sock", "records")
    client.pwrite(make_block("N"), 0)
    client.shutdown()
    stop_gateway(gateway)
    path.drop_connections()
    path = host.connect_path(0, "127.0.1.10")
    before = path.write_sector("O")
    assert before != "ok"

    view = (register_host(cluster, "maintenance", "records") if IS_CONTROL
            else dataclasses.replace(cluster, host_file=host.host_file))
    stop_gateway(start_gateway(stack, make_machine(view, "maintenance"), "records",
                               directory / "maintenance.sock", "--force"))
    path.drop_connections()
    after = host.connect_path(0, "127.0.1.10").write_sector("O")
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", (f"the fenced initiator's write got {before!r}, and {after!r} after "
                          f"another machine's forced attach; the sector holds {value!r}")


run_scenario(run_case)

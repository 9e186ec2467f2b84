"""The other processes of a writer may write too, and a move changes no claim.

One machine writes a volume over iSCSI and logs out, as a move requires. After the move it uses
`attach`, from the same address and with the same host file. That waits for 10 s, and fences the
machine's own initiator. The gateway exits in order, and the host logs in again. Its writes fail
with RESERVATION CONFLICT until `volume unfence`.
--control leaves the move out.
--nvme uses NVMe/TCP.
"""

import dataclasses
import sys
import time

from harness.client_processes import connect_nbd, start_gateway, stop_gateway
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE
from harness.volume_writers import ScriptedHost
from harness.waiting import wait_until


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = ScriptedHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    paths = [host.connect_path(0), host.connect_path(1)]
    assert paths[0].write_sector("1") == "ok"
    for path in paths:
        path.disconnect()
    if not IS_CONTROL:
        wait_until(lambda: cluster.run("volume", "move", "records", "--to", "pair0-b",
                                       expected_status=None).returncode == 0, "the volume moves")
        host.locate_volume()

    socket_path = directory / "nbd.sock"
    start_time = time.monotonic()
    view = dataclasses.replace(cluster, host_file=host.host_file)
    gateway = start_gateway(stack, view, "records", socket_path)
    attach_seconds = time.monotonic() - start_time
    client = connect_nbd(socket_path, "records")
    client.pwrite(b"2" * BLOCK_SIZE, 0)
    client.shutdown()
    stop_gateway(gateway)

    paths = [host.connect_path(0), host.connect_path(1)]
    result = paths[0 if IS_CONTROL else 1].write_sector("3")
    return result != "ok", (
        f"attach took {attach_seconds:.1f} s, and the initiator's next write got {result!r}")


run_scenario(run_case)

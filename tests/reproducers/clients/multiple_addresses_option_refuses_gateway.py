# Known issue: shows in every run.
"""The other processes of a writer's machine may write too.

An NVMe host has --allow-multiple-addresses, and writes. A gateway of the same machine, with the
host's file and the initiator's IP address, is refused as a second writer.
--control leaves the option out.
"""

import dataclasses
import threading

from client_support import IS_CONTROL, run_scenario, start_cluster, start_gateway
from writer_support import StockHost


def write_until_stopped(path, stop_event):
    while not stop_event.wait(0.2):
        path.write_sector("2")


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = StockHost(cluster, "nvme", "db1", "records")
    cluster.run("host", "set-nqn", "db1", "--nqn", host.host.nqn, "--allow-nqn-alone",
                *([] if IS_CONTROL else ["--allow-multiple-addresses"]))
    path = host.connect_path(0, "127.0.0.1")  # The gateway connects from this address too.
    assert path.write_sector("1") == "ok"
    stop_event = threading.Event()
    writer_thread = threading.Thread(target=write_until_stopped, args=(path, stop_event))
    writer_thread.start()
    view = dataclasses.replace(cluster, host_file=host.host_file)
    try:
        start_gateway(stack, view, "records", directory / "nbd.sock")
    except RuntimeError as error:
        if "is attached for writing" not in str(error):
            raise
        return True, str(error)
    finally:
        stop_event.set()
        writer_thread.join()
    return False, "the gateway has attached the volume"


run_scenario(run_case)

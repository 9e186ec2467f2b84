# Extended: it depends on real time, and a simulation test covers the bug.
"""No move of a volume succeeds while a healthy NVMe host writes a heartbeat with Compare and Write.

Trigger: no fault. An NVMe host updates a sector with fused Compare and Write every 3 s, as a VMFS
heartbeat does. It has a keep-alive timeout of 10 s, and like Linux it omits a keep-alive after a
completion, which the target's TBKAS flag allows. It has both paths to the destination.

Effect: the move is cancelled after about 15 s, also with --ignore-host-paths, and the message
advises to disconnect or delete the host. So its pair cannot be drained while the host runs.

--control follows each Compare and Write with a read.
"""

import subprocess
import threading
import time

from harness.moves import wait_for_awaited_host
from harness.nvme_initiator import (COMPARE, FUSED_FIRST, FUSED_SECOND, SUCCESS, WRITE,
                                    NvmeInitiator, get_namespace_id, wait_for_path)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster

ANA_LOG_PAGE = 0x0C
HEARTBEAT_PERIOD_SECONDS = 3
MOVE_TIMEOUT_SECONDS = 120


def write_heartbeats(path, namespace_id, statuses):
    """Run until a command fails, as at the cutover."""
    while set(statuses) <= {SUCCESS}:
        value = len(statuses)
        command_ids = [
            path.submit_block_command(COMPARE, namespace_id, bytes([value]) * 512, FUSED_FIRST),
            path.submit_block_command(WRITE, namespace_id, bytes([value + 1]) * 512, FUSED_SECOND)]
        statuses.append(max(path.wait_for_response(id).status for id in command_ids))
        if IS_CONTROL:
            path.read_sector(namespace_id)
        time.sleep(HEARTBEAT_PERIOD_SECONDS)


def run_case():
    with start_manual_cluster(pair_count=2) as cluster:
        host = NvmeInitiator(cluster, "db1", cluster.create_volume("data", "4M"))
        paths = [host.connect_path("pair0-a", keep_alive_timeout_ms=10000),
                 host.connect_path("pair0-b")]
        statuses = []
        threading.Thread(target=write_heartbeats, daemon=True,
                         args=(paths[0], get_namespace_id(cluster, "data"), statuses)).start()
        subsystems = {entry["pool"]: entry
                      for entry in cluster.run_json("nvme", "list")["subsystems"]}
        command = cluster.make_command("volume", "move", "data", "--to", "pair1-a",
                                       "--ignore-host-paths")
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                              text=True) as move:
            wait_for_awaited_host(cluster, "db1")
            for address in subsystems["pair1-a-pool0"]["addresses"]:
                paths.append(wait_for_path(address, subsystems["pair0-a-pool0"]["nqn"], host.nqn))
                paths[-1].read_log_page(ANA_LOG_PAGE, 4096)
                paths[-1].identify_namespace(paths[-1].list_namespace_ids()[0])
            output = move.communicate(timeout=MOVE_TIMEOUT_SECONDS)[0]
        return move.returncode != 0, (
            f"after {statuses.count(SUCCESS)} heartbeats, the move exited with {move.returncode}: "
            f"{output.splitlines()[-1]}")


if __name__ == "__main__":
    run_script(run_case, attempt_count=2)

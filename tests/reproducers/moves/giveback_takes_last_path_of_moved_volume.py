# Extended: it waits 50 s for a giveback.
"""A giveback takes an NVMe host's last path to a moved volume, which then hangs without a bound.

Trigger: a host without `pairstore connect` has a volume in each of two pools. One of them moves to
the other's pool while that pool's home owner is down, so `nvme connect-all` adds the moved
subsystem only on the partner. The home owner restarts. The kernel reconnects the path that it once
had, which is that of the pool's own subsystem.

Effect: after 15 s, `host paths` reports both paths as live, so the operator has no reason to repeat
`connect-all`. The automatic giveback runs. The moved volume's only path becomes inaccessible, and
the pool does not follow the host, so its I/O waits forever while `status` is healthy.

--takeover needs no failure: the host connects the moved subsystem only to the owner, as after a
  `Duplicate cntlid`, and the operator runs `takeover`.
--control connects the moved subsystem to both controllers.
"""

import sys
import time

from harness.cluster import get_output
from harness.moved_namespace import connect_and_scan, get_subsystem
from harness.moves import list_moves, wait_for_awaited_host
from harness.nvme_initiator import SUCCESS, NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, enter_cluster, run_scenario
from harness.waiting import poll_until, wait_until

SOURCE, DESTINATION = "pair0-a-pool0", "pair1-a-pool0"
IS_TAKEOVER = "--takeover" in sys.argv


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pair_count=2)
    cluster.create_volume("moved", "4M")
    cluster.create_volume("resident", "4M", "pair1-a")
    host = NvmeInitiator(cluster, "db1", "moved", "resident")
    source, destination = get_subsystem(cluster, SOURCE), get_subsystem(cluster, DESTINATION)
    home_address, partner_address = destination["addresses"]
    namespace_id, resident_id = (get_namespace_id(cluster, name) for name in ("moved", "resident"))
    source_paths = [connect_and_scan(address, source["nqn"], host.nqn)
                    for address in source["addresses"]]
    resident_paths = [connect_and_scan(address, destination["nqn"], host.nqn)
                      for address in destination["addresses"]]
    assert source_paths[0].write_sector(namespace_id, b"a") == SUCCESS

    is_home_owner_running = IS_TAKEOVER
    if not IS_TAKEOVER:
        cluster.run_dev("kill", "pair1-a")
        cluster.wait_for_pools("pair1-a", current_owner="pair1-b", state="online")
    cluster.run("volume", "move", "moved", "--to", DESTINATION, "--no-wait")
    wait_for_awaited_host(cluster, "db1")
    first_address, second_address = destination["addresses"][::1 if IS_TAKEOVER else -1]
    moved_paths = [connect_and_scan(first_address, source["nqn"], host.nqn)]
    wait_until(lambda: not list_moves(cluster), "the move ends")

    def write_moved_volume():
        for path in resident_paths[0 if is_home_owner_running else 1:]:
            path.read_sector(resident_id)  # It also answers the path's asynchronous events.
        return any(path.write_sector(namespace_id, b"b") == SUCCESS for path in moved_paths)

    wait_until(write_moved_volume, "the destination serves the volume")
    if not IS_TAKEOVER:
        cluster.run_dev("start", "pair1-a")
        resident_paths[0] = connect_and_scan(home_address, destination["nqn"], host.nqn)
        is_home_owner_running = True
    if IS_CONTROL:
        moved_paths.append(connect_and_scan(second_address, source["nqn"], host.nqn))

    if IS_TAKEOVER:
        time.sleep(PAUSE_LIMIT_SECONDS + 1)
        print(cluster.run("host", "paths").stdout)
        result = cluster.run("takeover", "pair1-a", expected_status=None)
        if result.returncode != 0:
            return False, f"the takeover was refused: {get_output(result)}"
    elif not poll_until(lambda: cluster.get_pool(DESTINATION)["current_owner"] == "pair1-a", 50):
        return False, "the automatic giveback waits for the host's path"
    start_time = time.monotonic()
    is_written = poll_until(write_moved_volume, 2 * PAUSE_LIMIT_SECONDS, 0.2)
    print(cluster.run("host", "paths").stdout + cluster.run("status").stdout.split("\n\n", 1)[1])
    seconds = time.monotonic() - start_time
    if is_written:
        return False, f"a write completed {seconds:.1f} s after the planned operation"
    return True, f"no path of the moved volume has accepted a write for {seconds:.0f} s"


if __name__ == "__main__":
    run_scenario(run_case)

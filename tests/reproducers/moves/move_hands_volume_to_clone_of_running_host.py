# Extended: it depends on real time, and a simulation test covers the bug.
"""A live move takes a volume from its running NVMe writer, and gives it to that machine's clone.

Trigger: a clone has the NQN of a database machine, with its own Host Identifier and address. The
source refuses it, as documented. The volume moves, and the clone reaches the destination first, as
it can when both machines run `pairstore connect`.

Effect: the destination admits the clone, and refuses the writer as a second machine. The clone's
paths end the move's wait. The writer, which is connected and writing, loses its namespace. The
clone then takes the claim, fences the writer, and writes the volume.

--control lets the writer reach the destination first.
"""

import time

from harness.moved_namespace import connect_and_scan, get_subsystem, scan_namespaces
from harness.moves import list_moves, wait_for_awaited_host
from harness.nvme_initiator import SUCCESS, NvmeInitiator, NvmePath, get_namespace_id
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.waiting import poll_until

WRITER = {"host_identifier": b"original", "source_host": "127.0.1.10"}
CLONE = {"host_identifier": b"clone", "source_host": "127.0.1.20"}


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pair_count=2)
    host = NvmeInitiator(cluster, "db1", cluster.create_volume("records", "4M"))
    source, destination = (get_subsystem(cluster, f"pair{index}-a-pool0") for index in (0, 1))
    namespace_id = get_namespace_id(cluster, "records")

    def connect_paths(subsystem, machine):
        """Return the paths that the controllers accept."""
        paths = []
        for address in subsystem["addresses"]:
            try:
                paths.append(scan_namespaces(NvmePath(address, source["nqn"], host.nqn, **machine)))
            except ConnectionError:
                pass
        return paths

    def write_sector(paths, value):
        return any(path.write_sector(namespace_id, value) == SUCCESS for path in paths)

    writer_paths = [connect_and_scan(address, source["nqn"], host.nqn, **WRITER)
                    for address in source["addresses"]]
    assert write_sector(writer_paths, b"1")
    assert not connect_paths(source, CLONE), "the source has accepted the clone"

    cluster.run("volume", "move", "records", "--to", "pair1-a-pool0", "--no-wait")
    wait_for_awaited_host(cluster, "db1")
    new_paths = connect_paths(destination, WRITER) if IS_CONTROL else []
    clone_paths = connect_paths(destination, CLONE)
    new_paths = new_paths or connect_paths(destination, WRITER)
    print(f"the destination accepts {len(new_paths)} paths of the writer and {len(clone_paths)} of "
          "its clone")
    deadline = time.monotonic() + 20
    while list_moves(cluster) and time.monotonic() < deadline:
        write_sector(writer_paths + new_paths, b"2")

    is_clone_writing = poll_until(lambda: write_sector(clone_paths, b"c"), 12 if clone_paths else 0)
    is_writer_writing = poll_until(lambda: write_sector(writer_paths + new_paths, b"3"), 5)
    volume = cluster.run_json("volume", "show", "records")
    return bool(is_clone_writing or not is_writer_writing), (
        f"in {volume['pool']}, the writer {'writes' if is_writer_writing else 'has no path'} and "
        f"its clone {'writes' if is_clone_writing else 'does not'}; fences: {volume['fences']}")


if __name__ == "__main__":
    run_scenario(run_case)

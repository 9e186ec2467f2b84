# Extended: it depends on real time, and a simulation test covers the bug.
"""After a resize during a move, the destination reports the old size, and Linux shrinks the device.

Trigger: a move waits for an NVMe host's path to the destination. The operator grows the volume, and
the host sees the new size. `nvme connect-all` or `pairstore connect` then adds the path.

Effect: Identify Namespace succeeds on the destination with the old size, for as long as the move's
next round copies. Linux applies the size that any path reports, so the device shrinks, and I/O in
the new part fails. It also stops using the source's paths, whose size now differs, so all other I/O
hangs ("no usable path"). After `move cancel`, it stays so until something makes the host rescan.

--read-only changes a read-only mapping to read-write instead. The destination reports it protected.
--after-cutover resizes while the end of the move waits for a slow checkpoint of the source, which
  then reports the old size.
--linux shows the shrink and the hang on Linux 6.1 in a guest.
--iscsi reads the destination's capacity over iSCSI. multipathd discards a path whose size differs
  from its map's and never checks it again, so the move of such a host then waits without a bound.
--control makes the change before the move.
"""

import os
import struct
import sys
import time

from harness.cluster import Cluster
from harness.gateway import Gateway
from harness.guest_downloads import download_guest_files
from harness.guest_kernel import LINUX_6_1
from harness.iscsi_initiator import GOOD, create_iscsi_host
from harness.moved_namespace import connect_and_scan, get_subsystem, read_namespace_size
from harness.moves import limit_checkpoints, list_moves, wait_for_awaited_host
from harness.nvme_host import start_nvme_host
from harness.nvme_initiator import NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, enter_cluster, run_scenario
from harness.stock_host import HOST_NAME
from harness.units import MIB
from harness.waiting import poll_until, wait_until

OLD_SIZE, NEW_SIZE = 32 * MIB, 64 * MIB
# The next round copies these bytes again, at MAX_BANDWIDTH.
WRITTEN_SIZE, MAX_BANDWIDTH = 8 * MIB, "300K"
IS_READ_ONLY_CASE = "--read-only" in sys.argv
ATTRIBUTES_OFFSET = 99
READ_CAPACITY = b"\x25" + bytes(9)


def start_move(cluster, host_name):
    cluster.run("volume", "move", "data", "--to", "pair0-b-pool0", "--no-wait",
                "--max-bandwidth", MAX_BANDWIDTH)
    wait_for_awaited_host(cluster, host_name)


def change_volume(cluster):
    """Return False if the command is refused."""
    arguments = (("map", "data", "db1") if IS_READ_ONLY_CASE
                 else ("resize", "data", "--size", NEW_SIZE))
    return cluster.run("volume", *arguments, expected_status=None).returncode == 0


def run_scripted_host(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("data", OLD_SIZE)
    host = NvmeInitiator(cluster, "db1")
    cluster.run("volume", "map", "data", "db1", *(["--read-only"] if IS_READ_ONLY_CASE else []))
    source, destination = (get_subsystem(cluster, f"pair0-{name}-pool0") for name in "ab")
    namespace_id = get_namespace_id(cluster, "data")
    source_paths = [connect_and_scan(address, source["nqn"], host.nqn)
                    for address in source["addresses"]]
    # The gateway stands for any load. It takes the claim first, so that it ends no round later.
    handle = stack.enter_context(Gateway(cluster, ["data"])).connect("data")
    handle.pwrite(bytes(512), 0)
    assert not IS_CONTROL or change_volume(cluster)
    start_move(cluster, "db1")
    handle.pwrite(os.urandom(WRITTEN_SIZE), 0)
    if not IS_CONTROL and not change_volume(cluster):
        return False, "the change was refused during the move"

    def describe_outdated_page(path):
        if IS_READ_ONLY_CASE:
            return path.identify_namespace(namespace_id)[ATTRIBUTES_OFFSET:][:1] == b"\x01" and (
                "write protection")
        size = read_namespace_size(path, namespace_id)
        return 0 < size < NEW_SIZE and f"{size // MIB} MiB instead of {NEW_SIZE // MIB}"

    assert not describe_outdated_page(source_paths[0]), "the source has not applied the change"
    time.sleep(3)
    try:
        path = connect_and_scan(destination["addresses"][1], source["nqn"], host.nqn)
    except AssertionError as error:
        return False, f"the destination does not show the volume yet: {error}"
    if not (description := describe_outdated_page(path)):
        return False, "the destination reports no outdated attribute"
    start_time = time.monotonic()
    poll_until(lambda: not describe_outdated_page(path), 40, 0.5)
    return True, (f"3 s after the command, and for {time.monotonic() - start_time:.0f} s more, the "
                  f"destination reports {description}")


def run_after_cutover(stack, directory):
    cluster = enter_cluster(stack, directory, pair_count=2)
    host = NvmeInitiator(cluster, "db1", cluster.create_volume("data", OLD_SIZE))
    source, destination = (get_subsystem(cluster, f"pair{index}-a-pool0") for index in (0, 1))
    namespace_id = get_namespace_id(cluster, "data")
    source_path = connect_and_scan(source["addresses"][0], source["nqn"], host.nqn)
    assert not IS_CONTROL or change_volume(cluster)
    cluster.run("volume", "move", "data", "--to", "pair1-a-pool0", "--no-wait")
    wait_for_awaited_host(cluster, "db1")
    limit_checkpoints(cluster, "pair0", "1")
    stack.callback(limit_checkpoints, cluster, "pair0", "0")
    for address in destination["addresses"]:
        stack.callback(connect_and_scan(address, source["nqn"], host.nqn).drop_connections)
    wait_until(lambda: cluster.run_json("volume", "show", "data")["pool"] == "pair1-a-pool0",
               "the destination serves the volume")
    if not IS_CONTROL and not change_volume(cluster):
        return False, "the resize was refused during the move"
    time.sleep(3)
    size = read_namespace_size(source_path, namespace_id)
    return 0 < size < NEW_SIZE, f"the source reports {size // MIB} of {NEW_SIZE // MIB} MiB"


def run_iscsi_host(stack, directory):
    cluster = enter_cluster(stack, directory)
    host = create_iscsi_host(cluster, "db1")
    for name, controller in (("data", "pair0-a"), ("resident", "pair0-b")):
        cluster.run("volume", "map", cluster.create_volume(name, OLD_SIZE, controller), "db1")
    lun = host.find_lun("data")
    session = host.log_in(0)
    assert session.write(lun, 0, bytes(512)).status == GOOD
    resident_lun = host.find_lun("resident")  # It also selects the destination's portals.
    assert not IS_CONTROL or change_volume(cluster)
    start_move(cluster, "db1")
    for sector in range(0, WRITTEN_SIZE // 512, 512):
        assert session.write(lun, sector, os.urandom(512 * 512)).status == GOOD
    if not IS_CONTROL and not change_volume(cluster):
        return False, "the resize was refused during the move"
    time.sleep(3)
    response = host.log_in(1).execute(resident_lun + 1, READ_CAPACITY, read_size=8)
    if response.status != GOOD:
        return False, f"the destination reports no capacity: {response}"
    size = (struct.unpack(">II", response.data)[0] + 1) * 512
    return size < NEW_SIZE, f"the destination reports {size // MIB} of {NEW_SIZE // MIB} MiB"


def run_linux_host(stack, directory):
    host = stack.enter_context(start_nvme_host(Cluster(directory), directory / "guest", LINUX_6_1))
    cluster, guest = host.cluster, host.guest
    host.register("--allow-nqn-alone")
    host.create_volume("data", size=OLD_SIZE)
    host.connect_all()
    device = host.wait_for_device("data")

    def read_device_size():
        return int(guest.run(f"blockdev --getsize64 {device}"))

    guest.run(f"dd if=/dev/zero of={device} bs=4k count=1 oflag=direct")
    assert not IS_CONTROL or change_volume(cluster)
    start_move(cluster, HOST_NAME)
    guest.run(f"dd if=/dev/urandom of={device} bs=1M count={WRITTEN_SIZE // MIB} oflag=direct")
    if not IS_CONTROL and not change_volume(cluster):
        return False, "the resize was refused during the move"
    wait_until(lambda: read_device_size() == NEW_SIZE, "the device grows")
    guest.run(f"dd if=/dev/zero of={device} bs=1M seek=48 count=1 oflag=direct")
    host.connect_all()
    if not poll_until(lambda: read_device_size() < NEW_SIZE, 5, 0.3):
        return False, "the device has kept its size"
    guest.run(f"(dd if={device} of=/dev/null bs=4k count=1 iflag=direct; touch /run/done) "
              ">/run/dd.log 2>&1 &")
    cluster.run("move", "cancel", "data", expected_status=None)
    wait_until(lambda: not list_moves(cluster), "the move ends")
    is_read_complete = poll_until(lambda: guest.run("ls /run/done 2>/dev/null", None),
                                  2 * PAUSE_LIMIT_SECONDS, 1)
    print(guest.run("dmesg | grep -E 'capacity|usable path' | uniq -f 2"), end="")
    return True, (f"the device shrank; after `move cancel` it has {read_device_size() // MIB} MiB, "
                  f"and a read of its first block {'completed' if is_read_complete else 'hangs'}")


if __name__ == "__main__":
    if "--linux" in sys.argv:
        download_guest_files()
        run_scenario(run_linux_host)
    if "--after-cutover" in sys.argv:
        run_scenario(run_after_cutover)
    run_scenario(run_iscsi_host if "--iscsi" in sys.argv else run_scripted_host)

# Extended: it depends on real time, and a simulation test covers the bug.
"""After `host rotate`, the retry of an applied COMPARE AND WRITE miscompares.

Trigger: no fault. An NVMe host with --allow-nqn-alone takes and releases a lock sector with fused
Compare and Write, while the operator runs `host rotate`. The rotation closes the association, and
the host connects again and retries the command that had no completion.

Effect: the retry gets Compare Failure, which means that nothing was written, although the sector
has the command's data and no other writer exists.

--iscsi uses one COMPARE AND WRITE, whose status a packet filter drops before the rotation.
--control closes the connection in another way: `host set-nqn` with a changed option, or with
--iscsi the packet filter alone.
"""

import concurrent.futures
import sys
import time

from harness.iscsi_initiator import GOOD, create_iscsi_host, load_iscsi_host, make_block_cdb
from harness.nvme_initiator import (COMPARE, COMPARE_FAILURE, FUSED_FIRST, FUSED_SECOND, SUCCESS,
                                    WRITE, NvmeInitiator, get_namespace_id)
from harness.packet_filter import drop_packets
from harness.reproducer import IS_CONTROL, SetupError, run_script, start_manual_cluster

MISCOMPARE_KEY = 0x0E
ROTATION_COUNT = 20


def encode_value(value):
    return value.to_bytes(8, "big") * 64


def increment_counter(path, namespace_id, value):
    """Return the status of the Compare."""
    compare_id = path.submit_block_command(COMPARE, namespace_id, encode_value(value), FUSED_FIRST)
    write_id = path.submit_block_command(WRITE, namespace_id, encode_value(value + 1), FUSED_SECOND)
    status = path.wait_for_response(compare_id).status
    path.wait_for_response(write_id)
    return status


def run_nvme_case(cluster):
    host = NvmeInitiator(cluster, "db1", "counter")
    namespace_id = get_namespace_id(cluster, "counter")
    path = host.connect_path("pair0-a")
    value = applied_count = 0
    for index in range(ROTATION_COUNT):
        command = ("host", "rotate", "db1", "--output", host.host_file.with_suffix(f".{index}"))
        if IS_CONTROL:
            command = ("host", "set-nqn", "db1", "--nqn", host.nqn, "--allow-nqn-alone",
                       *["--allow-multiple-addresses"] * (index % 2 == 0))
        with concurrent.futures.ThreadPoolExecutor() as executor:
            change = executor.submit(lambda: (time.sleep(0.2), cluster.run(*command)))
            deadline = time.monotonic() + 20
            try:
                while time.monotonic() < deadline:
                    if (status := increment_counter(path, namespace_id, value)) != SUCCESS:
                        break
                    value += 1
                else:
                    raise SetupError(f"`host {command[1]}` has not closed the association")
                print(f"the command failed with status {status:#x} before the close")
            except ConnectionError:
                pass
            change.result()
        path.drop_connections()
        path = host.connect_path("pair0-a")
        is_applied = path.read_sector(namespace_id).data == encode_value(value + 1)
        applied_count += is_applied
        if increment_counter(path, namespace_id, value) == COMPARE_FAILURE and is_applied:
            return True, (f"in round {index}, the only completion of the applied command {value} "
                          f"to {value + 1} is Compare Failure")
        value = int.from_bytes(path.read_sector(namespace_id).data[:8], "big")
        if applied_count >= 2:
            break
    return False, f"none of {applied_count} retries of an applied command miscompared"


def run_iscsi_case(cluster):
    host = create_iscsi_host(cluster, "db1")
    cluster.run("volume", "map", "counter", "db1")
    lun = host.find_lun("counter")
    session = host.log_in(0)
    assert session.write(lun, 0, encode_value(0)).status == GOOD
    command = (lun, make_block_cdb(0x89, 0, 1), encode_value(0) + encode_value(1))
    with drop_packets(f"tcp sport {host.portals[0].rsplit(':', 1)[1]}"):
        original = session.submit(*command)
        time.sleep(1)
        if not IS_CONTROL:
            cluster.run("host", "rotate", "db1", "--output", cluster.directory / "db1.toml")
        assert not original.done(), "the original must have no status"
        session.close()
    host = load_iscsi_host(cluster, "db1")
    host.find_lun("counter")
    session = host.log_in(0)
    assert session.read(lun, 0).data == encode_value(1), "the original must apply"
    retry = session.execute(*command)
    return retry.sense >> 16 == MISCOMPARE_KEY, f"the applied command's only reply is {retry}"


def run_case():
    with start_manual_cluster() as cluster:
        cluster.create_volume("counter", "4M")
        return run_iscsi_case(cluster) if "--iscsi" in sys.argv else run_nvme_case(cluster)


if __name__ == "__main__":
    run_script(run_case)

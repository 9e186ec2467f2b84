"""`attach` refuses to resume a device that is in use if it has lost its writer claim.

db1 is a Linux guest with /dev/nbd0 open. Its gateway is killed while the kernel holds the write
OLD. db2 takes the volume with `attach --force`, writes NEW and detaches. The operator assigns the
volume to db1 again with `volume claim records --host db1`, and the same `attach --device` command
runs again, as pairstore-device@.service does every second. --read-only-mapping instead maps the
volume read-only to db1 while db2 still writes it.
--control lifts the fence with `volume unfence` instead of `volume claim`.
"""

import sys

from databases.guest_host import GuestProcess, make_attach_command, start_guest
from harness.client_processes import (connect_nbd, describe_block, make_block, start_gateway,
                                      stop_gateway)
from harness.guest_downloads import download_guest_files
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

USES_READ_ONLY_MAPPING = "--read-only-mapping" in sys.argv


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    db1 = register_host(cluster, "db1", "records")
    db2 = register_host(cluster, "db2", "records")
    command = make_attach_command(db1, "records --device /dev/nbd0")
    guest = stack.enter_context(start_guest(cluster, directory / "guest"))
    guest.run("modprobe nbd")
    gateway = GuestProcess(guest, "gateway", command)
    gateway.wait_for_output("serving records on /dev/nbd0")
    GuestProcess(guest, "holder", "sleep 1000 </dev/nbd0")
    guest.run("printf INITIAL | dd of=/dev/nbd0 bs=4096 conv=sync oflag=direct")
    gateway.send_signal("KILL")
    gateway.wait_for_exit(137)
    GuestProcess(guest, "writer", "printf OLD | dd of=/dev/nbd0 bs=4096 conv=sync oflag=direct")

    other_gateway = start_gateway(stack, db2, "records", directory / "db2.sock", "--force")
    other_client = connect_nbd(directory / "db2.sock", "records")
    other_client.pwrite(make_block("NEW"), 0)
    other_client.shutdown()
    assert "cannot resume" in guest.run(command, expected_status=1)
    if IS_CONTROL:
        stop_gateway(other_gateway)
        cluster.run("volume", "unfence", "records", "db1")
    elif USES_READ_ONLY_MAPPING:
        cluster.run("volume", "map", "records", "db1", "--read-only")
    else:
        stop_gateway(other_gateway)
        cluster.run("volume", "claim", "records", "--host", "db1")

    GuestProcess(guest, "gateway", command)
    output = guest.run(
        """until grep -q 'serving\\|cannot resume' /run/gateway.log; do sleep 0.1; done
        sleep 5; cat /run/gateway.log /run/writer.log""",
        timeout=60,
    )
    print(output)
    start_gateway(stack, cluster, "records", directory / "reader.sock", "--read-only")
    content = describe_block(connect_nbd(directory / "reader.sock", "records").pread(BLOCK_SIZE, 0))
    is_resumed = "still attached" in output
    return (
        is_resumed,
        (
            f"attach {'resumed' if is_resumed else 'refused'} the device that had lost its "
            f"claim; the block that db2 wrote as NEW holds {content}"
        ),
    )


download_guest_files()
run_scenario(run_case)

"""A retried COMPARE AND WRITE does not miscompare with its own write.

Case: one iSCSI host has two sessions with the owner, and no node fails. A COMPARE AND WRITE changes
a lock sector from '0' to '1', and its reply is dropped. The host retries the command on its other
session and gets MISCOMPARE, which means that nothing was written, although it holds the lock.

--control drops the command instead of its reply, so the retry is the first execution.
"""

import contextlib

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.iscsi_initiator import GOOD, create_iscsi_host, make_block_cdb
from harness.log_damage import VOLUME
from harness.packet_filter import drop_packets
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import SECTOR_SIZE
from harness.waiting import wait_until

MISCOMPARE = 0xE
COMPARE_AND_WRITE_CDB = make_block_cdb(0x89, 0, 1)
UNLOCKED, LOCKED = b"0" * SECTOR_SIZE, b"1" * SECTOR_SIZE


def run_case():
    with start_manual_cluster(STALL_TOLERANT_SETTINGS) as cluster:
        cluster.create_volume(VOLUME, "4M")
        host = create_iscsi_host(cluster, "db1")
        cluster.run("volume", "map", VOLUME, "db1")
        lun = host.find_lun(VOLUME)
        first_session, second_session = (host.log_in(0, isid=isid) for isid in (1, 2))
        for session in (second_session, first_session):
            wait_until(lambda: session.write(lun, 0, UNLOCKED).status == GOOD, "a write succeeds")

        port = first_session.socket.getsockname()[1]
        with drop_packets(f"tcp {'sport' if IS_CONTROL else 'dport'} {port}"):
            original = first_session.submit(lun, COMPARE_AND_WRITE_CDB, UNLOCKED + LOCKED)
            if not IS_CONTROL:
                # If the target holds the original command, the retry is the first execution.
                with contextlib.suppress(TimeoutError):
                    wait_until(lambda: second_session.read(lun, 0).data == LOCKED,
                               "the original command is applied", timeout=10)
            response = second_session.execute(lun, COMPARE_AND_WRITE_CDB, UNLOCKED + LOCKED)
            data = second_session.read(lun, 0).data
            assert not original.done() or original.exception(), "the original command got a reply"
        return (response.sense >> 16 == MISCOMPARE and data == LOCKED,
                f"the only reply has {response}, and the sector holds {data[:1]!r}")


run_script(run_case)

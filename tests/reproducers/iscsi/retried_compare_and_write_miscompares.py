"""A duplicate gets the original's result, and no request is answered wrongly.

Case: one iSCSI host, an unshared volume and no option. A COMPARE AND WRITE changes a lock sector
from '0' to '1', and the owner crashes before the reply reaches the host. The host retries the
command on its other path and gets MISCOMPARE, which means that nothing was written, although it
holds the lock.

--control drops the command instead of its reply, so the retry is the first execution.
"""

import threading

from harness.cluster import WATCHDOGS
from harness.gateway import Gateway
from harness.iscsi_clients import GOOD, IscsiHost, Session, make_block_cdb
from harness.log_damage import OWNER, PARTNER, VOLUME
from harness.packet_filter import drop_packets
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import SECTOR_SIZE
from harness.waiting import wait_until

MISCOMPARE = 0xE
COMPARE_AND_WRITE_CDB = make_block_cdb(0x89, 0, SECTOR_SIZE)
COMPARE_AND_WRITE_DATA = b"0" * SECTOR_SIZE + b"1" * SECTOR_SIZE


def run_case():
    with start_manual_cluster() as cluster:
        cluster.create_volume(VOLUME, "4M")
        host = IscsiHost.register(cluster, "db1", VOLUME)
        lun = host.find_lun(VOLUME)
        owner_session, partner_session = (Session(host, lun, portal) for portal in lun["portals"])
        assert owner_session.write(b"0" * SECTOR_SIZE).status == GOOD

        original_responses = []

        def send_original():
            try:
                original_responses.append(
                    owner_session.execute(COMPARE_AND_WRITE_CDB, COMPARE_AND_WRITE_DATA)
                )
            except ConnectionError:
                pass

        port = lun["portals"][0].rsplit(":", 1)[1]
        with drop_packets(f"tcp {'dport' if IS_CONTROL else 'sport'} {port}"):
            threading.Thread(target=send_original, daemon=True).start()
            if not IS_CONTROL:
                with Gateway(cluster, [VOLUME], "--read-only") as gateway:
                    handle = gateway.connect(VOLUME)
                    wait_until(lambda: handle.pread(SECTOR_SIZE, 0)[:1] == b"1",
                               "the original is committed")
            cluster.run_dev("kill", WATCHDOGS[0], OWNER)
            cluster.wait_for_pools(state="online", current_owner=PARTNER)
            response = partner_session.execute_after_attentions(
                COMPARE_AND_WRITE_CDB, COMPARE_AND_WRITE_DATA
            )
            content = partner_session.execute_after_attentions(
                make_block_cdb(0x88, 0, SECTOR_SIZE), read_size=SECTOR_SIZE
            )
            assert not original_responses, f"the original got {original_responses}"
        assert content.status == GOOD, content
        return (
            response.sense_key == MISCOMPARE and content.data[:1] == b"1",
            (
                f"the only reply has status {response.status} and sense key"
                f" {response.sense_key:#x}, and the sector holds {content.data[:1]!r}"
            ),
        )


run_script(run_case)

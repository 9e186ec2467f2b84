# Extended: it depends on real time, and a simulation test covers the bug.
"""The retry of an applied COMPARE AND WRITE miscompares if another process of its host wrote there.

Trigger: two processes of one iSCSI host increment a counter with COMPARE AND WRITE. The owner
crashes after it has committed the first one's command, 0 to 1, whose status the host does not get.
On the partner, the second process reads 1 and writes 2 before the initiator has retried.

Effect: the retry gets MISCOMPARE, which means that nothing was written. The first process repeats
its increment, so two increments add 3.

--control runs the second process on another host. The retry then gets HARDWARE ERROR.
"""

import time

from harness.cluster import WATCHDOGS
from harness.iscsi_initiator import GOOD, create_iscsi_host, make_block_cdb
from harness.packet_filter import drop_packets
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.waiting import wait_until

MISCOMPARE_KEY = 0x0E
COMPARE_AND_WRITE = make_block_cdb(0x89, 0, 1)


def encode_increment(value):
    return bytes([value]) * 512 + bytes([value + 1]) * 512


def run_case():
    with start_manual_cluster() as cluster:
        cluster.create_volume("counter", "4M", options=["--shared"])
        hosts = [create_iscsi_host(cluster, name) for name in ("db1", "db2")]
        for host in hosts:
            cluster.run("volume", "map", "counter", host.name, "--allow-duplicate-writes")
        lun, other_lun = (host.find_lun("counter") for host in hosts)
        owner_session, partner_session = hosts[0].log_in(0), hosts[0].log_in(1)
        second_session, second_lun = (
            (hosts[1].log_in(1), other_lun) if IS_CONTROL else (partner_session, lun))
        assert owner_session.write(lun, 0, bytes(512)).status == GOOD

        with drop_packets(f"tcp sport {hosts[0].portals[0].rsplit(':', 1)[1]}"):
            original = owner_session.submit(lun, COMPARE_AND_WRITE, encode_increment(0))
            time.sleep(1)
            cluster.run_dev("kill", WATCHDOGS[0], "pair0-a")
            cluster.wait_for_pools(state="online", current_owner="pair0-b")
            value = wait_until(lambda: second_session.read(second_lun, 0).data)[0]
            assert value == 1 and not original.done(), "the original must apply without a status"
            second = second_session.execute(second_lun, COMPARE_AND_WRITE, encode_increment(1))
            retry = partner_session.execute(lun, COMPARE_AND_WRITE, encode_increment(0))
        return retry.sense >> 16 == MISCOMPARE_KEY, (
            f"the second process got {second}, and the applied command's only reply is {retry}")


if __name__ == "__main__":
    run_script(run_case)

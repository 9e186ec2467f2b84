"""A logout from one portal releases the retired LUNs, and a stale device then writes another
volume.

Promise: the LUN of a read-write mapping that ends under a logged-in host is not reissued until the
host logs out of both portals.

Case: host db1 is logged in to both controllers, and loses the volume 'former' at LUN 0. While the
pair link is down, it logs out of the owner and in again, as docs/stock-hosts.md tells it to do for
a new credential. Its session with the partner stays logged in throughout. The link heals. 254
snapshots are mapped and unmapped, as for a night's backup, and then 'successor' is mapped. It gets
LUN 0, and after a takeover the write that the old session sends to LUN 0 lands in 'successor'.

--partner-down crashes the partner in place of the link failure; the old session is then reinstated
with its ISID, as open-iscsi does without removing its devices.
--control has the same fault, and leaves the logout out.
"""

import sys
import time

from harness.iscsi_initiator import GOOD, create_iscsi_host
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster
from harness.units import SECTOR_SIZE

STALE_DATA = b"s" * SECTOR_SIZE


def run_case(stack, directory):
    is_partner_down = "--partner-down" in sys.argv
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory, pool_size="512M", journal_size="32M"))
    host = create_iscsi_host(cluster, "db1")
    for name in ("former", "successor", "source"):
        cluster.create_volume(name)
    cluster.run("snapshot", "create", "source@nightly")
    cluster.run("volume", "map", "former", "db1")
    former_lun = host.find_lun("former")
    owner_session, partner_session = host.log_in(0), host.log_in(1)
    assert owner_session.write(former_lun, 0, b"f" * SECTOR_SIZE).status == GOOD
    time.sleep(1)
    cluster.run("volume", "unmap", "former", "db1")

    if is_partner_down:
        cluster.run_dev("kill", "pair0-b")
    else:
        cluster.run_dev("cut-link", "pair0")
    cluster.wait_for_pool(mirror_state="stale")
    time.sleep(2)
    if not IS_CONTROL:
        owner_session.log_out()
        time.sleep(1)
        owner_session = host.log_in(0, isid=3)
    if is_partner_down:
        cluster.run_dev("start", "pair0-b")
        partner_session = host.log_in(1)
    else:
        cluster.run_dev("heal-link", "pair0")
    cluster.wait_for_pool(mirror_state="in_sync")

    for _ in range(254):
        cluster.run("volume", "map", "source@nightly", "db1")
        cluster.run("volume", "unmap", "source@nightly", "db1")
    cluster.run("volume", "map", "successor", "db1")
    successor_lun = host.find_lun("successor")
    cluster.run("takeover", "pair0-a", "--ignore-host-paths")
    assert not partner_session.is_closed, "the session with the partner has ended"
    response = partner_session.write(former_lun, 0, STALE_DATA)
    content = partner_session.read(successor_lun, 0)
    assert content.status == GOOD, content
    summary = (
        f"'former' had LUN {former_lun} and 'successor' got LUN {successor_lun}; the stale "
        f"write got {response}; 'successor' starts with {content.data[:4]!r}"
    )
    is_bug = content.data == STALE_DATA
    print(f"{'BUG' if is_bug else 'OK'}: {summary}")
    return int(is_bug)


if __name__ == "__main__":
    run_scenario(run_case)

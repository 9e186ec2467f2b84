"""Portal takeover leaves about half the connections of a host with a stateful firewall.

Promise (docs/stock-hosts.md): portal takeover resets every listed connection to a silent former
owner. The document excludes only networks that filter ARP or source addresses.

Case: the host has the rule `ct state invalid drop`. Its connections to the owner's portal have
nothing to retransmit, like those whose commands TCP has acknowledged. The owner's machine becomes
silent. The survivor's ACKs get no answer on about half of the connections, in any round, so those
are not reset.

--control   The host has no firewall rule.
"""

import ctypes
import select
import socket
import tempfile
import time
from pathlib import Path

from faults.isolated_pair import HOST, OWNER, PARTNER
from faults.portal_pair import (ISCSI_PORT, PORTAL_TAKEOVER_SETTING, get_portal_address,
                                start_portal_pair)
from harness.cluster import Cluster
from harness.reproducer import IS_CONTROL, run_script

CONNECTION_COUNT = 100
LIST_EXCHANGE_SECONDS = 2.5
HOLD_SECONDS = 4
FIREWALL_RULES = """add table inet filter
add chain inet filter input { type filter hook input priority 0; }
add rule inet filter input ct state invalid drop"""


def run_case():
    with (
        tempfile.TemporaryDirectory(prefix="pairstore-") as name,
        start_portal_pair(Cluster(Path(name)), [PORTAL_TAKEOVER_SETTING]) as pair,
    ):
        host = pair.network.machines[HOST]
        if not IS_CONTROL:
            host.run("/usr/sbin/nft", "-f", "-", input_text=FIREWALL_RULES)
        with open(f"/proc/{host.pid}/ns/net") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
        connections = [
            socket.create_connection((get_portal_address(OWNER), ISCSI_PORT), 3)
            for _ in range(CONNECTION_COUNT)
        ]
        time.sleep(LIST_EXCHANGE_SECONDS)
        pair.silence_owner_machine()
        pair.wait_for_owner(PARTNER)
        time.sleep(HOLD_SECONDS)
        poller = select.poll()
        for connection in connections:
            poller.register(connection, select.POLLIN)
        reset_count = len(poller.poll(0))
        return (
            reset_count < CONNECTION_COUNT,
            f"{reset_count} of {CONNECTION_COUNT} connections were reset",
        )


run_script(run_case)

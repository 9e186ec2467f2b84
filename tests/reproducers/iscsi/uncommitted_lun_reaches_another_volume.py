# Extended: it takes minutes.
"""The owner reports a LUN before its mapping is committed, and a takeover gives that LUN to another
volume.

Promise: during a takeover no request is answered wrongly, no read returns state that a takeover
could drop, and a host never reaches another volume through a device.

Case: 'volume map' commands are running when a partition leaves the owner and the operator's
machine without the partner and the shelves. The owner has appended one of them, announces its LUN,
and answers REPORT LUNS and INQUIRY, so the host creates a device. That command times out. The next
mapping, on the new owner, gives the same LUN to another volume. After the repair the host's session
recovers with its devices, and after the giveback a write to that device lands in the other volume.

The fault must meet a command in flight, so the script tries up to MAX_ROUND_COUNT times.
--control lets the commands end before the same partition.
"""

import concurrent.futures
import contextlib
import ctypes
import os
import re
import sys
import tempfile
import threading
import traceback
from pathlib import Path

from faults.isolated_pair import HOST, MACHINES, OPERATOR, OWNER, PARTNER, IsolatedPair
from harness.cluster import SHELVES, Cluster
from harness.iscsi_initiator import GOOD, create_iscsi_host
from harness.network import Network, Subnet
from harness.units import SECTOR_SIZE
from harness.waiting import wait_until

MAX_ROUND_COUNT = 12
VOLUME_COUNT = 80
REPORT_LUNS = bytes.fromhex("a00000000000000100000000")
INQUIRE_SERIAL_NUMBER = bytes.fromhex("120180010000")
DATA = b"x" * SECTOR_SIZE


class PartitionedNetwork(Network):
    def isolate_owner(self):
        """Cut both subnets in one step, so that neither the mirror nor the disk log gets a
        record.
        """
        sides = [OWNER, OPERATOR], [PARTNER, *SHELVES]
        self._change_rules(
            *(
                self._format_rule(sources, destinations, subnet)
                for subnet in Subnet
                for sources, destinations in (sides, sides[::-1])
            )
        )


def scan_luns(session):
    """Return the serial number of each LUN, which is the UUID of its volume."""
    data = session.execute(0, REPORT_LUNS, read_size=65536).data
    luns = [
        int.from_bytes(data[offset:offset + 2], "big") & 0x3FFF
        for offset in range(8, len(data), 8)
    ]
    return {
        lun: session.execute(lun, INQUIRE_SERIAL_NUMBER, read_size=256).data[4:].decode()
        for lun in luns
    }


def map_volumes_through_fault(pair, cluster, is_control):
    """Return a description of the misdirected write, or None."""
    host = create_iscsi_host(cluster, "db1")
    for number in range(VOLUME_COUNT):
        cluster.create_volume(f"volume{number}", size="1M")
    cluster.run("volume", "map", "volume0", host.name)
    host.find_lun("volume0")
    owner_session, partner_session = host.log_in(0), host.log_in(1)
    is_running, is_isolated = threading.Event(), threading.Event()

    def map_volume(number):
        """Run the command on the operator's machine, which the fault leaves with the owner."""
        if not is_isolated.is_set():
            pair.cluster.run(
                "volume",
                "map",
                f"volume{number}",
                host.name,
                "--timeout",
                "2s",
                expected_status=None,
            )
        if number >= 20:
            is_running.set()

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        commands = [executor.submit(map_volume, number) for number in range(1, VOLUME_COUNT - 1)]
        is_running.wait(30)
        if is_control:
            concurrent.futures.wait(commands)
        pair.network.isolate_owner()
        is_isolated.set()
    try:
        devices = scan_luns(owner_session)
    except ConnectionError:  # The former owner has closed the session in place of an answer.
        devices = {}
    wait_until(
        lambda: cluster.run(
            "volume", "map", f"volume{VOLUME_COUNT - 1}", host.name, expected_status=None
        ).returncode
        == 0,
        "the next mapping succeeds",
    )
    volumes = scan_luns(partner_session)
    changed_luns = [lun for lun in devices if devices[lun] != volumes.get(lun, devices[lun])]
    print(f"the former owner reported {len(devices)} LUNs, of which {changed_luns} have changed")
    if not changed_luns:
        return None

    pair.network.heal()
    wait_until(
        lambda: owner_session.is_closed, "the former owner has stopped serving"
    )
    recovered_session = host.log_in(0, timeout=90)
    cluster.wait_for_pool(mirror_state="in_sync", takeover_possible=True)
    cluster.run("giveback", OWNER, "--ignore-host-paths")
    lun = changed_luns[0]
    assert recovered_session.write(lun, 0, DATA).status == GOOD
    assert recovered_session.read(lun, 0).data == DATA
    assert scan_luns(recovered_session)[lun] == volumes[lun]
    return (
        f"the owner reported LUN {lun} as volume {devices[lun]}, and a write to it landed in "
        f"volume {volumes[lun]}"
    )


def run_round(directory, is_control):
    with (
        contextlib.closing(PartitionedNetwork(MACHINES)) as network,
        Cluster(directory) as nodes,
    ):
        pair = IsolatedPair(nodes, network, ["giveback.automatic = false"])
        nodes.config_path.write_text(
            re.sub(
                r'link_address = "198\.51\.100\.(\d)',
                r'iscsi_address = "192.0.2.\1:3260"\n\g<0>',
                nodes.config_path.read_text(),
            )
        )
        pair.create_pools()
        pair.return_pools_home()
        namespace_file = os.open(f"/proc/{network.machines[HOST].pid}/ns/net", os.O_RDONLY)
        assert ctypes.CDLL(None).setns(namespace_file, 0) == 0
        return map_volumes_through_fault(pair, Cluster(directory), is_control)


def main():
    is_control = "--control" in sys.argv
    round_count = 3 if is_control else MAX_ROUND_COUNT
    try:
        for _ in range(round_count):
            with tempfile.TemporaryDirectory() as name:
                if result := run_round(Path(name), is_control):
                    print(f"BUG: {result}")
                    return 1
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {str(error)[:200]!r}")
        return 2
    print(f"OK: in {round_count} rounds, every reported LUN kept its volume")
    return 0


if __name__ == "__main__":
    sys.exit(main())

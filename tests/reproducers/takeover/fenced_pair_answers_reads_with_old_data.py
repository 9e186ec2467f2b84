# Extended: it depends on real time, and tests/unit/simulator covers the bug.
"""A fenced former owner answers reads with old data while its mirror is connected.

Trigger: journal.log = "shelves", as in every upgraded pool. A partition separates both controllers
and one host from the shelves. On the other side, both controllers are started again with empty
directories, as a VM or container scheduler does after it has lost their machines. They take the
pool without a command, and acknowledge a write. With --one-replacement, only pair0-b is replaced,
and the operator runs `takeover pair0-a --from-disk-log`, as `status` advises.

Effect: the former owner returns the block's old data after that acknowledgement, for as long as
the partition lasts, although all three shelves are reserved under a higher epoch.

Cause: while the record is in_sync, Replicator::flush_records() (src/ha/mirror/replicator.cc)
sends a read's ownership check only to the mirror, and get_confirmed_check_id() accepts
that answer alone. This assumes that only the process at the other end of the mirror connection can
take the pool. An owner that has no shelf session at all goes on answering.

--control stops the former mirror, so that the former owner has to ask the shelves.
"""

import os
import re
import shutil
import sys
import time
import tomllib

import nbd

from harness.attachment import Attachment, read_range
from harness.cluster import CONTROLLERS, STALL_TOLERANT_SETTINGS, Cluster
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE
from harness.waiting import poll_until

HAS_ONE_REPLACEMENT = "--one-replacement" in sys.argv
OLD_BLOCK, NEW_BLOCK = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE
REPLACEMENT_GROUP_ID = 4242
PORT_OFFSET = 2000


def get_port(address):
    return int(address.rpartition(":")[2])


def make_replacement_site(cluster, pair):
    """Return a view with the same shelves, and controllers with other ports and directories."""
    directory = cluster.directory.parent / "replacement"
    for name in ("run", "log"):
        (directory / name).mkdir(parents=True)
    for name in ("secret", "encryption-key"):
        shutil.copy(cluster.directory / name, directory)
    ports = {get_port(value) for controller in pair["controllers"]
             for key, value in controller.items() if key.endswith("address")}

    def move_port(match):
        return f':{int(match[1]) + PORT_OFFSET * (int(match[1]) in ports)}"'

    (directory / "cluster.toml").write_text(
        re.sub(r':(\d+)"', move_port, cluster.config_path.read_text()))
    return cluster.resources.enter_context(
        Cluster(directory, command_prefix=make_group_prefix(REPLACEMENT_GROUP_ID)))


def run_case():
    with start_manual_cluster({**STALL_TOLERANT_SETTINGS, "journal.log": "shelves"}) as cluster:
        with Attachment(cluster, cluster.create_volume("data")) as handle:
            handle.pwrite(OLD_BLOCK, 0)
        reader = Attachment(cluster, "data", "--read-only")
        cluster.wait_for_checkpoint()
        for _ in range(10):  # The block enters the read cache.
            assert reader.handle.pread(BLOCK_SIZE, 0) == OLD_BLOCK

        pair = tomllib.loads(cluster.config_path.read_text())["pairs"][0]
        shelf_ports = ", ".join(str(get_port(shelf["address"]) + pool_index)
                                for shelf in pair["shelves"] for pool_index in range(2))
        set_packet_filter(f"meta skgid {os.getgid()} tcp dport {{ {shelf_ports} }} drop")
        cluster.resources.callback(set_packet_filter)
        if IS_CONTROL:
            cluster.run_dev("kill", "pair0-b")

        site = make_replacement_site(cluster, pair)
        site.run_dev("start", *CONTROLLERS[HAS_ONE_REPLACEMENT:])
        if HAS_ONE_REPLACEMENT:
            site.continue_without("pair0-a")
        if not poll_until(lambda: site.get_pool()["state"] == "online", 30, 0.2):
            return False, f"the replacements leave the pool offline: {site.get_pool()['reason']}"
        Attachment(site, "data").handle.pwrite(NEW_BLOCK, 0)
        print(f"epoch {site.get_pool()['epoch']} has acknowledged the new data")

        time.sleep(10)
        try:
            data = read_range(reader.handle, BLOCK_SIZE, 0, timeout=5)
        except nbd.Error as error:
            return False, f"the former owner refuses the read: {error}"
        if data != OLD_BLOCK:
            return False, "the former owner does not return the old data"
        return True, "10 s after the acknowledgement, the former owner returns the old data"


if __name__ == "__main__":
    run_script(run_case)

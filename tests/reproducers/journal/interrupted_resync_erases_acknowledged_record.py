# Extended: it writes 100 MiB, and its trigger can miss the resync.
"""An interrupted resync erases an acknowledged record in the partner's journal.

Trigger: journal.sync = false, and controllers with three log threads (12 cores for each pool). The
pair link fails briefly while checkpoints lag. During the next resync, the owner loses power.

Effect: `takeover --from-disk-log` is refused, because "the journal has a gap". The writes were
acknowledged while the mirror was in sync, and the partner has run throughout. Only
`--accept-data-loss` brings the pool back, without all writes after the gap.

Cause: the records between the checkpoint and disk_log_start exist only in the two journals. A
resync resets the partner's head to the checkpoint, and overwrites them with equal bytes. If it ends
while a frame of the secondary connection waits for one of the primary, MirrorReceiver::
stop_receiving() calls erase_next_header() in the middle of those records. open_store_window()
excludes only a journal with a retained ID, which mark_mirror_stale() does not cause.

On a machine with fewer than 24 cores, a preloaded sched_getaffinity() reports that many.

--control reports 16 cores, with which the mirror has no secondary connection.
--sync uses the default journal.sync, with local logs.
"""

import os
import shutil
import subprocess
import sys
import time
import tomllib

from harness.attachment import Attachment, fill_blocks, verify_blocks
from harness.cluster import CONTROLLERS, STALL_TOLERANT_SETTINGS
from harness.reproducer import (IS_CONTROL, SetupError, make_directory, run_script,
                                start_manual_cluster)
from harness.units import BLOCK_SIZE, MIB
from harness.waiting import poll_until, wait_until

OWNER, PARTNER = CONTROLLERS
SHELVES = [f"pair0-shelf{index}" for index in range(3)]
BLOCK_COUNT = 100 * MIB // BLOCK_SIZE
INTERRUPTION_BYTES = 40 * MIB
CORE_COUNT_SOURCE = """
#include <sched.h>
extern "C" int sched_getaffinity(pid_t, size_t size, cpu_set_t* mask) noexcept {
  CPU_ZERO_S(size, mask);
  for (int index = 0; index < CORE_COUNT; ++index) CPU_SET_S(index, size, mask);
  return 0;
}
"""


def preload_core_count(directory, core_count):
    subprocess.run(["g++", "-shared", "-fPIC", f"-DCORE_COUNT={core_count}", "-xc++", "-", "-o",
                    directory / "cores.so"], input=CORE_COUNT_SOURCE, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(directory / "cores.so")


def run_tc(*commands):
    subprocess.run(["/usr/sbin/tc", "-force", "-batch", "-"], input="\n".join(commands), text=True)


def limit_link_rate(port):
    run_tc("qdisc add dev lo root handle 1: htb",
           "class add dev lo parent 1: classid 1:1 htb rate 400mbit quantum 65536",
           f"filter add dev lo parent 1: u32 match ip dport {port} 0xffff flowid 1:1")


def count_link_bytes():
    output = subprocess.check_output(["/usr/sbin/tc", "-s", "class", "show", "dev", "lo"],
                                     text=True)
    return int(output.partition("Sent ")[2].split()[0])


def run_nft(*commands):
    subprocess.run(["/usr/sbin/nft", "-f", "-"], input="\n".join(commands), text=True, check=True)


def cut_link(port):
    run_nft("add table ip link", "add chain ip link input { type filter hook input priority 0; }",
            f"add rule ip link input tcp dport {port} drop")


def cut_owner_power(cluster, port):
    """A machine without power sends none of its queued packets, and loses its journal."""
    cut_link(port)
    cluster.resources.callback(run_nft, "delete table ip link")
    cluster.run_dev("kill", f"{OWNER}-watchdog", OWNER)
    shutil.rmtree(cluster.directory / OWNER)


def check_takeover(cluster):
    controllers = tomllib.loads(cluster.config_path.read_text())["pairs"][0]["controllers"]
    port = controllers[1]["link_address"].rpartition(":")[2]
    attachment = Attachment(cluster, cluster.create_volume("data", "128M"))
    cluster.run_dev("throttle", *SHELVES, "--rate", "1M")
    fill_blocks(attachment.handle, BLOCK_COUNT)
    if cluster.get_pool()["mirror_state"] != "in_sync":
        raise SetupError("the mirror was lost during the writes")
    cut_link(port)
    cluster.wait_for_pool(timeout=25, mirror_state="stale")
    limit_link_rate(port)
    cluster.resources.callback(run_tc, "qdisc del dev lo root")
    run_nft("delete table ip link")
    wait_until(lambda: count_link_bytes() > INTERRUPTION_BYTES, "the resync runs", interval=0.01)
    cut_owner_power(cluster, port)
    cluster.run_dev("throttle", *SHELVES, "--rate", "0")
    time.sleep(2)
    result = cluster.run("takeover", OWNER, "--from-disk-log", expected_status=None)
    if poll_until(lambda: cluster.get_pool()["state"] == "online", 5):
        failed_count = sum(map(len, verify_blocks(attachment.handle, BLOCK_COUNT)))
        return failed_count > 0, f"the pool is online, and {failed_count} blocks differ"
    print(result.stdout, result.stderr)
    print(cluster.run("takeover", OWNER, "--accept-data-loss").stdout)
    attachment.close()
    failed_count = sum(map(len, verify_blocks(Attachment(cluster, "data", "--force").handle,
                                              BLOCK_COUNT)))
    return True, f"{failed_count} of {BLOCK_COUNT} acknowledged blocks are lost"


def run_case():
    settings = {**STALL_TOLERANT_SETTINGS, "journal.sync": str("--sync" in sys.argv).lower(),
                "threads.mode": "always"}
    with make_directory() as directory:
        if IS_CONTROL or len(os.sched_getaffinity(0)) < 24:
            preload_core_count(directory, 16 if IS_CONTROL else 24)
        try:
            with start_manual_cluster(settings, pool_size="256M", journal_size="512M") as cluster:
                return check_takeover(cluster)
        finally:
            os.environ.pop("LD_PRELOAD", None)


if __name__ == "__main__":
    run_script(run_case, attempt_count=4)

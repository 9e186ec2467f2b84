# Extended: it restarts the whole pair three times.
"""With local logs, the runbook's steps to keep N's history leave the pool offline.

Trigger: default settings. pair0-b and the shelves are restored from a copy, and serve the pool with
an empty pair0-a. The original pair0-a then returns with a newer write, so the pool stops. The
operator keeps that history as in "Two histories" of docs/runbook.md: the newest files of pair0-a
and of the shelves are put back, and the journal of pair0-b is moved away.

Effect: the pool stays offline. `status` calls the right journal an old copy, and advises
--accept-data-loss.

Cause: the local log of pair0-b still has the ID that the restored record names, but the other
history's records. restore_journal_id() (src/ha/recovery/local_log_recovery.cc) adopts its
committed position, and check_partner_not_needed() (absent_partner.cc) then distrusts pair0-a.

The script follows the corrected steps, which also move the local log away.

--control uses journal.log = "shelves".
"""

import shutil
import subprocess
import time

from harness.attachment import Attachment
from harness.cluster import CONTROLLERS, POOL, SHELVES, STALL_TOLERANT_SETTINGS, WATCHDOGS
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE
from harness.waiting import poll_until, wait_until

OWNER, PARTNER = CONTROLLERS
NODES = (*WATCHDOGS, *CONTROLLERS, *SHELVES)
LOG_LOCATION = "shelves" if IS_CONTROL else "controllers"


def write_block(cluster, value):
    with Attachment(cluster, "data", "--force") as handle:
        handle.pwrite(value * BLOCK_SIZE, 0)
    time.sleep(2)


def stop_nodes(cluster):
    for subcommand in ("pause", "kill"):
        cluster.run_dev(subcommand, *filter(cluster.is_running, NODES))


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)


def save_nodes(cluster, nodes, suffix):
    for node in nodes:
        copy_directory(cluster.directory / node, cluster.directory / f"{node}.{suffix}")


def restore_nodes(cluster, nodes, suffix):
    for node in nodes:
        copy_directory(cluster.directory / f"{node}.{suffix}", cluster.directory / node)


def run_case():
    with start_manual_cluster({**STALL_TOLERANT_SETTINGS, "journal.log": LOG_LOCATION}) as cluster:
        cluster.create_volume("data")
        write_block(cluster, b"o")
        cluster.wait_for_pools(log_location=LOG_LOCATION)
        cluster.run_dev("pause", *NODES)
        save_nodes(cluster, (PARTNER, *SHELVES), "old")
        cluster.run_dev("resume", *reversed(NODES))
        write_block(cluster, b"n")
        cluster.wait_for_pools(mirror_state="in_sync", log_location=LOG_LOCATION)
        stop_nodes(cluster)
        save_nodes(cluster, (OWNER, *SHELVES), "newest")

        restore_nodes(cluster, (PARTNER, *SHELVES), "old")
        shutil.rmtree(cluster.directory / OWNER)
        cluster.run_dev("start", *SHELVES, PARTNER)
        cluster.continue_without(OWNER)
        cluster.run_dev("start", OWNER)
        cluster.wait_for_pools(mirror_state="in_sync", log_location=LOG_LOCATION)
        write_block(cluster, b"x")
        stop_nodes(cluster)
        restore_nodes(cluster, [OWNER], "newest")
        cluster.run_dev("start", *NODES)
        wait_until(lambda: "lacks a committed write" in cluster.get_pool()["reason"],
                   "the pool stops")

        stop_nodes(cluster)
        restore_nodes(cluster, (OWNER, *SHELVES), "newest")
        (cluster.directory / PARTNER / "journal").unlink()
        (cluster.directory / PARTNER / f"{POOL}.log").unlink(missing_ok=True)
        cluster.run_dev("start", *NODES)
        if not IS_CONTROL:
            wait_until(lambda: "has lost its local log" in cluster.get_pool()["reason"],
                       "the pool waits for the command")
            cluster.run("takeover", PARTNER, "--from-disk-log")
        if not poll_until(lambda: cluster.get_pool()["state"] == "online", 25, 0.2):
            return True, f"the pool is offline after 25 s: {cluster.get_pool()['reason']}"
        with Attachment(cluster, "data", "--read-only") as handle:
            value = bytes(handle.pread(BLOCK_SIZE, 0)[:1])
        return value != b"n", f"the pool is online, and the block holds {value}, expected b'n'"


if __name__ == "__main__":
    run_script(run_case, attempt_count=2)

"""With three pairs, one may be offline while volumes are created and deleted.

The data disks of pair2 stall, and a journal fills, so that pool answers queries but no command. The
manager restarts. `volume create` in the healthy pair0 then fails.

--control kills the controllers of pair2 instead, which is the worse fault.
"""

import os
import threading
import time

from harness.gateway import Gateway
from harness.journal_loss import stop_controllers
from harness.moves import limit_checkpoints
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB
from harness.waiting import wait_until


def fill_journal(handle):
    for index in range(16):
        handle.pwrite(os.urandom(MIB), index * MIB)


def is_command_stalled(cluster):
    return cluster.run("volume", "limit", "images", "--weight", "100", "--timeout", "2s",
                       expected_status=None).returncode != 0


def run_case():
    threading.excepthook = lambda _: None  # A blocked write fails when the gateway stops.
    with start_cluster(pair_count=3, journal_size="4M") as cluster:
        with Gateway(cluster, [cluster.create_volume("images", "16M", "pair2-a")]) as gateway:
            time.sleep(5)
            if IS_CONTROL:
                stop_controllers(cluster, "pair2")
            else:
                limit_checkpoints(cluster, "pair2", "1")
                threading.Thread(target=fill_journal, args=(gateway.connect("images"),),
                                 daemon=True).start()
                wait_until(lambda: is_command_stalled(cluster), "the journal is full", 120, 0)
            time.sleep(3)
            cluster.create_volume("before")
            cluster.run_dev("kill", "manager")
            cluster.run_dev("start", "manager")
            for index in range(2):
                result = cluster.run("volume", "create", f"after{index}", "--size", "1M",
                                     "--controller", "pair0-a", expected_status=None)
                if result.returncode == 0:
                    break
            limit_checkpoints(cluster, "pair2", "0")
        return result.returncode != 0, (
            f"attempt {index + 1} exits with {result.returncode}: {result.stderr.strip()}")


run_script(run_case)

"""One volume may have 16,384 snapshots and clones, and no request crashes a controller.

A template has 8,000 clones. Each clone repeatedly trims 4 MiB, and a snapshot of another volume is
taken between the rounds. One checkpoint then merges several rounds. Every deferred trim adds a
layer to the family, and the limit on unswept layers is only applied at the end of the checkpoint,
so the 16-bit layer IDs run out and the controller aborts. The journal keeps those records, so each
later owner aborts too. No fault is injected.

--throttle slows the shelves during the trims, which makes the result independent of the machine.
--control takes no snapshots between the rounds.
"""
import os
import struct
import sys
import time

from harness.native_protocol import (COMMAND_OPCODE, WRITE_OPCODE, HostRequest, encode_field,
                                     open_session)
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import run_script
from harness.snapshot_history import encode_snapshot_creation, encode_volume_creation
from harness.units import KIB, MIB
from harness.waiting import wait_until

ZERO_OPCODE = 3
CLONE_COUNT = 8000
ROUND_COUNT = 16
TRIM_SIZE = 4 * MIB
VOLUME_SIZE = ROUND_COUNT * TRIM_SIZE
SHELVES = ("pair0-shelf0", "pair0-shelf1", "pair0-shelf2")
TEMPLATE_ID, OTHER_ID, FIRST_CLONE_ID = 1, 2, 3


def list_aborts(cluster):
    lines = (cluster.read_log("pair0-a") + cluster.read_log("pair0-b")).splitlines()
    return [line for line in lines if "invariant violated" in line]


def is_checkpointed(cluster):
    pool = cluster.get_pool()
    return pool["state"] == "online" and pool["journal_used_bytes"] <= 4096


def send_requests(cluster):
    with open_session(cluster) as execute:

        def run_commands(commands):
            execute(HostRequest(COMMAND_OPCODE, command) for command in commands)

        def write_blocks(volume_id, offsets, length):
            execute(
                HostRequest(WRITE_OPCODE, os.urandom(length), volume_id, offset, length)
                for offset in offsets
            )

        run_commands(encode_volume_creation(name, VOLUME_SIZE) for name in ("template", "other"))
        write_blocks(TEMPLATE_ID, range(0, VOLUME_SIZE, 256 * KIB), 4096)
        run_commands(
            encode_field(6, encode_field(1, f"clone{index}") + encode_field(2, "template"))
            for index in range(CLONE_COUNT)
        )
        wait_for_next_checkpoint(cluster)
        if "--throttle" in sys.argv:
            cluster.run_dev("throttle", *SHELVES, "--rate", "100K")
        write_blocks(OTHER_ID, range(0, 4 * MIB, 256 * KIB), 256 * KIB)
        if "--throttle" in sys.argv:
            time.sleep(1.5)
        for round_index in range(ROUND_COUNT):
            execute(
                HostRequest(
                    ZERO_OPCODE, b"", FIRST_CLONE_ID + index, round_index * TRIM_SIZE, TRIM_SIZE
                )
                for index in range(CLONE_COUNT)
            )
            if "--control" not in sys.argv:
                run_commands([encode_snapshot_creation(f"round{round_index}", ["other"], 0)])


def main():
    with start_store_cluster(
        "1G", "256M", {"watchdog.hang_timeout": "5s", "detection.peer_timeout": "5s"}
    ) as cluster:
        try:
            send_requests(cluster)
        except (ConnectionError, struct.error):  # The controller has closed the connection.
            if not list_aborts(cluster):
                raise
        cluster.run_dev("throttle", *SHELVES, "--rate", "0")
        wait_until(
            lambda: list_aborts(cluster) or is_checkpointed(cluster),
            "the journal is checkpointed",
            80,
        )
        if not list_aborts(cluster):
            print(f"{CLONE_COUNT * ROUND_COUNT} trims were checkpointed")
            return 0
        for _ in range(2):
            time.sleep(6)
            cluster.run_dev("start", "pair0-a", "pair0-b", expected_status=None)
        time.sleep(10)
        aborts = list_aborts(cluster)
        print(
            f"BUG: the controllers aborted {len(aborts)} times, and after two restarts the pool is "
            f"{cluster.get_pool()['state']}: {aborts[0]}"
        )
        return 1


run_script(main)

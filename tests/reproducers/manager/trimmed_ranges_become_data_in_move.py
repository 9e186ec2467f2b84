# Extended: its set-up needs a minimum write rate.
"""Holes stay holes, and a move reserves the space that it needs before it copies.

While a volume with 8 MiB of data moves, its host writes 300 MiB of temporary data, 10 MiB at a
time, and trims each part at once. The volume never holds more than 18 MiB. The mover copies every
logged write as data, although it has been trimmed since, so the holes become allocated blocks in
the destination. Here that fills an empty destination of 256 MiB, and the move is cancelled.

With --small the host writes and trims only 100 MiB. The move completes, and the volume uses 108 MiB
instead of 8.

--control: the host does the same before the move.
"""

import os
import sys
from functools import partial

import nbd

from harness.api import ApiClient
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB
from harness.waiting import wait_until

TEMPORARY_MIB = 100 if "--small" in sys.argv else 300


def write_and_trim(handle):
    data = os.urandom(10 * MIB)
    for offset in range(8 * MIB, (8 + TEMPORARY_MIB) * MIB, 10 * MIB):
        handle.pwrite(data, offset)
        handle.trim(10 * MIB, offset)


def count_allocated_bytes(gateway):
    handle = nbd.NBD()
    handle.add_meta_context("base:allocation")
    handle.connect_uri(gateway.get_uri("records"))
    extents = []
    while (offset := sum(extents[::2])) < handle.get_size():
        handle.block_status(
            handle.get_size() - offset,
            offset,
            lambda context, offset, entries, error: extents.extend(entries),
        )
    return sum(length for length, flags in zip(extents[::2], extents[1::2]) if not flags & 1)


def run_case():
    with start_cluster(pair_count=2) as cluster:
        cluster.create_volume("records", "512M", "pair0-a")
        with Gateway(cluster, ["records"]) as gateway:
            handle = gateway.connect("records")
            handle.pwrite(os.urandom(8 * MIB), 0)
            if IS_CONTROL:
                write_and_trim(handle)
            move = cluster.run_json(
                "volume",
                "move",
                "records",
                "--to",
                "pair1-a",
                "--max-bandwidth",
                "600K",
                "--no-wait",
            )
            wait_until(lambda: cluster.run_json("move", "list")["moves"][0]["copied_bytes"])
            if not IS_CONTROL:
                write_and_trim(handle)
            assert cluster.run_json("move", "list")["moves"][0]["copied_bytes"] < 8 * MIB
            assert count_allocated_bytes(gateway) == 8 * MIB
            get_move = partial(ApiClient(cluster).send_request, "GET", f"/v1/moves/{move['id']}")
            wait_until(lambda: get_move()["state"] in ("finished", "cancelled"), "the move ends")
            move = get_move()
            allocated_mib = count_allocated_bytes(gateway) // MIB
            return (
                move["state"] != "finished" or allocated_mib != 8,
                (
                    f"the move is {move['state']} {move['cancel_reason']!r}; the volume has "
                    f"{allocated_mib} MiB allocated, expected 8"
                ),
            )


run_script(run_case)

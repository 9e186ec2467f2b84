"""Reserved space moves, and lack of space cancels the move.

Two full reserved volumes of 240 MiB move to a pool of 512 MiB. Each gets a snapshot while it moves.
A volume and its snapshot then need 480 MiB, but the moves reserve nothing more and complete. The
host overwrites its reserved volumes, and the pool then holds 961 MiB.

With --shelf-down all sizes are doubled, and one shelf of the destination is killed before the
overwrites. Checkpoints then fail, and every write to the pool waits, also to an unrelated volume.

--control: the snapshots are taken before the moves, so one is cancelled for lack of space.
"""

import os
import sys
import time

import nbd

from harness.api import ApiClient
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB
from harness.waiting import wait_until

IS_SHELF_DOWN = "--shelf-down" in sys.argv
POOL_MIB = 1024 if IS_SHELF_DOWN else 512
RESERVED_MIB = POOL_MIB * 15 // 32
SOURCES = {"records": "pair0-a", "pharmacy": "pair0-b"}
WRITE_TIMEOUT_SECONDS = 20


def write_volume(handle, size_mib):
    """Return None, or a description of the first write that fails or gets no reply."""
    data = nbd.Buffer.from_bytearray(bytearray(os.urandom(MIB)))
    for index in range(size_mib):
        cookie = handle.aio_pwrite(data, index * MIB)
        deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
        try:
            while not handle.aio_command_completed(cookie):
                if time.monotonic() > deadline:
                    return f"the write at {index} MiB has no reply after {WRITE_TIMEOUT_SECONDS} s"
                handle.poll(200)
        except nbd.Error as error:
            return f"the write at {index} MiB fails with {error.errno}"
    return None


def describe_destination(cluster):
    (pool,) = cluster.get_pools("pair1-a")
    return (
        (
            f"used {pool['used_bytes'] // MIB} MiB, reserved {pool['reserved_bytes'] // MIB} MiB, "
            f"capacity {pool['capacity_bytes'] // MIB} MiB, checkpoint obstacle "
            f"{pool['checkpoint_obstacle']!r}"
        ),
        pool,
    )


def take_snapshots(cluster):
    for name in SOURCES:
        cluster.run("snapshot", "create", f"{name}@hourly")


def run_case():
    with start_cluster(pair_count=2, pool_size=f"{POOL_MIB}M", journal_size="32M") as cluster:
        for name, controller in SOURCES.items():
            cluster.run(
                "volume",
                "create",
                name,
                "--size",
                f"{RESERVED_MIB}M",
                "--reserve",
                "--controller",
                controller,
            )
        cluster.create_volume("neighbour", "1M", "pair1-a")
        sizes_mib = {**dict.fromkeys(SOURCES, RESERVED_MIB), "neighbour": 1}
        with Gateway(cluster, list(sizes_mib)) as gateway:
            handles = {name: gateway.connect(name) for name in sizes_mib}
            for name, size_mib in sizes_mib.items():
                assert not write_volume(handles[name], size_mib)
            if IS_CONTROL:
                take_snapshots(cluster)
            cluster.wait_for_pools(journal_used_bytes=0)
            move_ids = [
                cluster.run_json(
                    "volume",
                    "move",
                    name,
                    "--to",
                    "pair1-a",
                    "--no-wait",
                    "--max-bandwidth",
                    f"{RESERVED_MIB // 6}M",
                )["id"]
                for name in SOURCES
            ]
            if not IS_CONTROL:
                wait_until(
                    lambda: all(
                        move["copied_bytes"] for move in cluster.run_json("move", "list")["moves"]
                    )
                )
                take_snapshots(cluster)
            wait_until(lambda: not cluster.run_json("move", "list")["moves"], "the moves end")
            for move_id in move_ids:
                move = ApiClient(cluster).send_request("GET", f"/v1/moves/{move_id}")
                print(
                    move["volumes"],
                    move["state"],
                    f"in round {move['round']}",
                    move["cancel_reason"],
                )
            print(f"destination after the moves: {describe_destination(cluster)[0]}")

            if IS_SHELF_DOWN:
                cluster.run_dev("kill", "pair1-shelf2")
            failures = []
            for name, size_mib in sizes_mib.items():
                if failure := write_volume(handles[name], size_mib):
                    failures.append(f"{name}: {failure}")
            description, pool = describe_destination(cluster)
            if pool["used_bytes"] + pool["reserved_bytes"] > pool["capacity_bytes"] + 8 * MIB:
                failures.append(f"the destination is overcommitted ({description})")
            return bool(failures), "; ".join(failures) or "every overwrite succeeded"


run_script(run_case)

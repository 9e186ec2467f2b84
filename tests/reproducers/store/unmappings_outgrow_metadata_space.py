# Extended: it takes minutes.
"""An acknowledged write can always be checkpointed.

Each unmapping leaves a fence in the metadata until its host or volume is deleted, and no limit
counts those. In a full pool of 1 MiB, about 136,000 of them stop checkpoints, and then writes.
The commands bypass the manager, which handles far fewer per second. journal.sync is off for speed.

--control maps and unmaps the same host in every round, so that the fences replace each other.
"""

import itertools
import os
import threading
import time

from harness.gateway import Gateway
from harness.native_protocol import encode_field, encode_fixed64_field, execute_commands
from harness.pause_writers import RandomWriter
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, run_script, start_cluster
from harness.units import KIB

VOLUME_NAMES = [f"v{index:062}" for index in range(1000)]
ROUND_COUNT = 180


def list_mapping_commands(host_index):
    host_name = f"h{host_index:062}"
    host = (encode_field(1, host_name) + encode_field(2, 1)
            + encode_fixed64_field(3, host_index + 1) + encode_fixed64_field(4, host_index + 1))
    operations = encode_field(4, encode_field(1, host)), encode_field(5, host_name)
    return [encode_field(40, operation + encode_field(9, volume))
            for volume, operation in itertools.product(VOLUME_NAMES, operations)]


def map_and_unmap_volumes(cluster, completed_rounds, refusals):
    for index in range(ROUND_COUNT):
        try:
            execute_commands(cluster, list_mapping_commands(0 if IS_CONTROL else index))
        except AssertionError as error:
            if IS_CONTROL or "fences of former writers and mappings" not in str(error):
                raise
            refusals.append(error)
            return
        completed_rounds.append(index)


def check_writes():
    with start_cluster(pool_size="1M", journal_size="64M",
                       settings={"journal.sync": "false"}) as cluster:
        cluster.create_volume("records", "1M")
        cluster.run_dev("kill", "manager")
        with Gateway(cluster, ["records"]) as gateway:
            gateway.connect("records").pwrite(os.urandom(1024 * KIB), 0)
            writer = RandomWriter(gateway, "records", rate=50, depth=4)
            execute_commands(cluster, (
                encode_field(3, encode_field(1, name) + encode_field(2, 4096))
                for name in VOLUME_NAMES))
            completed_rounds, refusals = [], []
            thread = threading.Thread(target=map_and_unmap_volumes,
                                      args=(cluster, completed_rounds, refusals), daemon=True)
            thread.start()
            while (writer.get_longest_pause() <= PAUSE_LIMIT_SECONDS
                   and (thread.is_alive() or cluster.get_pools()[0]["checkpoint_obstacle"])):
                time.sleep(1)
            pause = writer.get_longest_pause()
            obstacle = cluster.get_pools()[0]["checkpoint_obstacle"]
    assert obstacle or refusals or len(completed_rounds) == ROUND_COUNT, "the commands ended early"
    return bool(obstacle), (
        f"after {len(completed_rounds) * len(VOLUME_NAMES)} unmappings, a write took {pause:.0f} s;"
        f" checkpoint_obstacle is '{obstacle}'")


run_script(check_writes)

# Known issue: shows in every run.
"""An acknowledged write can always be checkpointed, and damage fails only its own reads.

Rows of one volume are damaged beyond parity in several rounds, and its other blocks are
overwritten. The unreadable blocks keep their segments allocated, checkpoints fail, and the writes
of an undamaged, reserved volume hang.

--control damages nothing.
"""

import random
import threading
import time

from harness.damaged_pool import BLOCK_SIZE, CONTENTS, SETTINGS, VOLUME, DamagedPool
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB

DATA_KIND = 1


def write_and_damage(pool):
    generator = random.Random(4)
    for index in range(1, 16):
        if not IS_CONTROL:
            pool.damage_rows(pool.find_rows(DATA_KIND, lambda tag: tag[3] % 16 == index - 1))
        for offset in range(0, len(CONTENTS), 16 * BLOCK_SIZE):
            pool.write(offset + index * BLOCK_SIZE, generator.randbytes((16 - index) * BLOCK_SIZE))


def overwrite_volume(handle):
    for _ in range(8):
        handle.pwrite(b"r" * MIB, 0)


def run_case():
    threading.excepthook = lambda _: None  # Blocked writes fail when the gateway stops.
    settings = {**SETTINGS, "store.map_cache_size": "0"}
    with start_cluster(pool_size="24M", journal_size="8M", settings=settings) as cluster:
        cluster.create_volume(VOLUME)
        cluster.run("volume", "create", "other", "--size", "1M", "--reserve", "--beside", VOLUME)
        with Gateway(cluster, [VOLUME, "other"]) as gateway:
            pool = DamagedPool(cluster, gateway.connect(VOLUME))
            handle = gateway.connect("other")
            writer = threading.Thread(target=write_and_damage, args=(pool,), daemon=True)
            writer.start()
            # A checkpoint can succeed after a failed one, so only the last round rules the bug out.
            while True:
                while writer.is_alive() and not pool.get_status()["checkpoint_obstacle"]:
                    time.sleep(0.5)
                is_damage_complete = not writer.is_alive()
                other_writer = threading.Thread(target=overwrite_volume, args=(handle,),
                                                daemon=True)
                other_writer.start()
                other_writer.join(20)
                if other_writer.is_alive() or is_damage_complete:
                    break
            return other_writer.is_alive(), (
                f"writes of the undamaged volume hang for 20 s: {other_writer.is_alive()}; "
                f"checkpoint_obstacle is {pool.get_status()['checkpoint_obstacle']!r}")


run_script(run_case)

"""Overlapping faults in an order that a seed determines.

PAIRSTORE_FAULT_SEEDS=100-199 selects other seeds. A seed fixes the faults, not their interleaving
with requests.
"""

import os
import random
import time

import pytest

from faults.isolated_pair import EITHER_LOG, HOST, IsolatedPair
from faults.recorded_load import RecordedLoad
from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS
from harness.network import Subnet

SEED_BOUNDS = [int(bound) for bound in os.environ.get("PAIRSTORE_FAULT_SEEDS", "1-4").split("-")]
# Every fourth seed has front-end threads on any core count.
SEEDS = [pytest.param(seed, marks=[] if seed % 4 else [pytest.mark.forced_threads])
         for seed in range(SEED_BOUNDS[0], SEED_BOUNDS[-1] + 1)]
ROUND_COUNT = 4
FAULTS_PER_ROUND = 4
NODES = 3 * CONTROLLERS + SHELVES + WATCHDOGS  # Controllers are chosen most often.


def inject_random_fault(pair: IsolatedPair, generator: random.Random) -> None:
    kind = generator.choice(["kill", "restart", "pause", "drop", "drop-link", "move", "heal"])
    node = generator.choice(NODES)
    controller = generator.choice(CONTROLLERS)
    sides = [[controller], generator.sample([HOST, *SHELVES], generator.randint(1, 4))]
    generator.shuffle(sides)
    print(f"{time.strftime('%T', time.gmtime())} {kind}: {node=} {controller=} {sides=}")
    if kind in ("kill", "restart"):
        pair.kill_nodes(node)
        if kind == "restart":
            pair.start_nodes(node)
    elif kind == "pause":
        pair.cluster.run_dev("pause", node, expected_status=None)  # Fails if node is down.
    elif kind == "drop":
        pair.network.drop_packets(sides[0], sides[1])
    elif kind == "drop-link":
        pair.network.drop_packets([controller], CONTROLLERS, Subnet.LINK)
    elif kind == "move":
        command = generator.choice(["takeover", "giveback"])
        pair.cluster.run(command, controller, "--timeout", "1s", expected_status=None)
    else:
        pair.network.heal()


@pytest.mark.settings('giveback.stable_period = "1s"', 'takeover.on_stale_mirror = "recover"')
@pytest.mark.parametrize("seed", SEEDS)
@EITHER_LOG
def test_random_faults(pair: IsolatedPair, load: RecordedLoad, seed: int) -> None:
    generator = random.Random(seed)
    for _ in range(ROUND_COUNT):
        for _ in range(FAULTS_PER_ROUND):
            inject_random_fault(pair, generator)
            time.sleep(generator.choice([0, 0.05, 0.4, 1.1, 2.2]))
        for node in set(NODES):
            pair.cluster.run_dev("resume", node, expected_status=None)
        pair.restore_redundancy()
        load.wait_for_writes()
    load.verify(is_service_promised=False)

"""Rounds of one or several faults of a pair, after each of which it must become redundant."""

import collections
import time

from record_check.isolated_cluster import list_watchdogs
from record_check.pair_faults import PairFaults

FAULTS = [name.removeprefix("inject_") for name in vars(PairFaults) if name.startswith("inject_")]
# With a lost shelf, these exceed the redundancy.
DAMAGING_FAULTS = {"disk_corruption", "journal_corruption", "local_log_corruption"}
# These change the configuration, and run only if --faults names them.
MAINTENANCE_FAULTS = {"journal_resize", "shelf_retirement", "key_rotation"}
# No bound on the pause is promised for these, or they do nothing alone.
OVERLAP_FAULTS = {"slow_shelves", "power_loss", "double_crash", "giveback", "scrub"}
# A round has at most one of these, as its first fault.
ERASING_FAULTS = {"empty_shelf", "disk_replacement", "empty_controller"}
JOURNAL_LOSING_FAULTS = {"power_loss", "controller_power_loss", "rolling_failure",
                         "journal_resize"}

FaultRound = collections.namedtuple("FaultRound", "pair start_seconds end_seconds names")


def list_default_faults(mode):
    excluded = DAMAGING_FAULTS | MAINTENANCE_FAULTS
    if mode != "overlap":
        excluded |= OVERLAP_FAULTS
    return [name for name in FAULTS if name not in excluded]


def run_round(faults, options):
    """Return the names of the faults, all of which have ended."""
    generator, names, end_functions = faults.random, [], []
    durations = [0, 0.05, 0.2, 0.3, 0.6, 1, 2.5, 4] if faults.is_overlapping else [0.3, 1, 3, 6, 18]
    for _ in range(generator.randint(2, 7) if faults.is_overlapping else 1):
        name = generator.choice(options.faults or list_default_faults(options.mode))
        # An erased node and a lost journal could hold both copies of a record.
        if names and (name in ERASING_FAULTS
                      or names[0] in ERASING_FAULTS and name in JOURNAL_LOSING_FAULTS):
            continue
        names.append(name)
        faults.cluster.log(f"{faults.pair}: {name}")
        end_functions.append(getattr(faults, f"inject_{name}")())
        time.sleep(generator.choice(options.durations or durations))
        generator.shuffle(end_functions)
        while end_functions and generator.random() < 0.45:
            end_functions.pop()()
            time.sleep(generator.choice([0, 0.05, 0.15, 0.4, 1]))
    for end_fault in end_functions:
        end_fault()
    return names


def inject_faults(cluster, pair, is_stopping, rounds):
    """Append a FaultRound to rounds after each round."""
    faults = PairFaults(cluster, pair)
    nodes = [*faults.shelves, *faults.controllers, *list_watchdogs(faults.controllers)]
    while not is_stopping.is_set():
        faults.save_journals()
        time.sleep(faults.random.uniform(0.3, 1.5))
        start_seconds = cluster.get_elapsed_seconds()
        names = run_round(faults, cluster.options)
        cluster.control_nodes("resume", *nodes)
        cluster.start_nodes(*nodes)
        faults.run_final_steps()
        is_redundant = cluster.poll_redundancy(pair)
        rounds.append(FaultRound(pair, start_seconds, cluster.get_elapsed_seconds(), names))
        assert is_redundant, (f"{pair} is not redundant after {names}:\n"
                              + cluster.get_view().run("status").stdout)
        cluster.log(f"{pair} is redundant")

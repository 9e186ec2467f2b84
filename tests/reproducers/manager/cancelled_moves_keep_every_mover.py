"""A cancelled move ends, and a manager runs 8 moves at a time.

The data disks of pair0 stall. The operator tries to move 8 volumes off it, and cancels the moves.
`move list` is then empty, but each cancelled move keeps one of the manager's 8 movers while it
waits, without a timeout, for a checkpoint of pair0. A move between the healthy pools of pair1 never
starts.

--control: 7 moves are cancelled.
"""

import time

from harness.moves import limit_checkpoints, list_moves
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until

WAIT_SECONDS = 45


def run_case():
    with start_cluster(pair_count=2) as cluster:
        names = [
            cluster.create_volume(f"data{index}", "1M", "pair0-a")
            for index in range(7 if IS_CONTROL else 8)
        ]
        cluster.create_volume("records", "1M", "pair1-a")
        limit_checkpoints(cluster, "pair0", "1")
        for name in names:
            cluster.run("volume", "move", name, "--to", "pair1-b", "--no-wait")
        time.sleep(2)
        for name in names:
            cluster.run("move", "cancel", name)
        time.sleep(8)
        assert not list_moves(cluster)
        cluster.run("volume", "move", "records", "--to", "pair1-b", "--no-wait")
        try:
            wait_until(lambda: not list_moves(cluster), timeout=WAIT_SECONDS, interval=0.5)
        except TimeoutError:
            return (
                True,
                (
                    f"the only move is in round {list_moves(cluster)[0]['round']} after "
                    f"{WAIT_SECONDS} s"
                ),
            )
        finally:
            limit_checkpoints(cluster, "pair0", "0")
        return False, "the move of an empty volume between healthy pools has finished"


run_script(run_case)

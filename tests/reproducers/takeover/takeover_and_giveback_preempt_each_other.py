"""Simultaneous attempts converge on one owner, and pause hosts only briefly.

`giveback pair0-a` runs while `takeover pair0-a` is in progress. Both controllers then hold an
operator's request, and each fences the other's attempt until a request expires after 12 s. The
pool passes through hundreds of epochs and serves no write. A round without a collision is repeated.
Only the epochs between two served ones count, because each further giveback may move the pool.

--control runs the commands one after the other.
"""

import itertools
import re
import subprocess

from harness.gateway import Gateway
from harness.pause_writers import RandomWriter
from harness.reproducer import IS_CONTROL, run_script, start_cluster

MAX_EPOCH_GAP = 20
ROUND_COUNT = 30


def run_commands(cluster):
    """Return the exit status of the takeover."""
    takeover = subprocess.Popen(cluster.make_command("takeover", "pair0-a"),
                                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if IS_CONTROL:
        takeover.wait()
    while takeover.poll() is None:
        givebacks = [
            subprocess.Popen(cluster.make_command("giveback", "pair0-a"),
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            for _ in range(4)]
        for giveback in givebacks:
            giveback.wait()
    return takeover.returncode


def get_max_epoch_gap(cluster):
    """Return the largest difference between two consecutive served epochs."""
    pool = cluster.get_pools()[0]
    pattern = rf"{pool['name']}\b.*stopped serving epoch (\d+)"
    ended_epochs = re.findall(pattern, "\n".join(cluster.read_logs().values()))
    assert ended_epochs, "the logs name no served epoch"
    epochs = sorted({pool["epoch"], *map(int, ended_epochs)})
    return max((end - start for start, end in itertools.pairwise(epochs)), default=0)


def check_epochs():
    with start_cluster(pool_size="512M", journal_size="32M") as cluster:
        cluster.create_volume("records", "8M")
        with Gateway(cluster, ["records"]) as gateway:
            writer = RandomWriter(gateway, "records", rate=50, depth=8)
            for index in range(ROUND_COUNT):
                status = run_commands(cluster)
                cluster.run("giveback", "pair0-a")
                if (epoch_gap := get_max_epoch_gap(cluster)) > MAX_EPOCH_GAP:
                    return True, (
                        f"round {index} took {epoch_gap} epochs to serve, the takeover exited with"
                        f" {status}, and a write took {writer.get_longest_pause():.1f} s")
            return False, (f"served epochs were at most {epoch_gap} apart, and the longest write"
                           f" took {writer.get_longest_pause():.1f} s")


run_script(check_epochs)

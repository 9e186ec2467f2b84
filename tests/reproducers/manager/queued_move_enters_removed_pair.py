"""`pair remove` refuses a pair that is not empty, and no move loses a volume.

A manager runs 8 moves at a time. A ninth move, to pair2, waits. `pair drain pair2` and
`pair remove pair2` both succeed, because pair2 has no import yet. The waiting move then runs, puts
the only copy of the volume on the removed pair and deletes the source's copy. The operator stops
the nodes of pair2, as docs/cluster.md says, and the volume is gone.

--control: the same, with only 7 other moves, so that the move to pair2 does not wait.
"""

import os
import time

from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB
from harness.waiting import wait_until


def run_case():
    with start_cluster(pair_count=3) as cluster:
        other_names = [f"other{index}" for index in range(7 if IS_CONTROL else 8)]
        for name in [*other_names, "records"]:
            cluster.create_volume(name, "4M", "pair0-a")
        expected = os.urandom(4 * MIB)
        with Gateway(cluster, [*other_names, "records"]) as gateway:
            for name in [*other_names, "records"]:
                gateway.connect(name).pwrite(expected, 0)
        for name in other_names:
            cluster.run(
                "volume", "move", name, "--to", "pair1", "--max-bandwidth", "400K", "--no-wait"
            )
        cluster.run("volume", "move", "records", "--to", "pair2", "--no-wait")
        time.sleep(1)

        for command in ("drain", "remove"):
            result = cluster.run("pair", command, "pair2", expected_status=None)
            print(f"pair {command} pair2: status {result.returncode} {result.stderr.strip()}")
        is_removed = result.returncode == 0
        wait_until(lambda: not cluster.run_json("move", "list")["moves"], "the moves end")
        print(cluster.run("pair", "list").stdout, end="")
        if not is_removed:
            return False, "`pair remove` refused the destination of the waiting move"

        listing = cluster.run("volume", "list", expected_status=None)
        print(
            f"volume list: status {listing.returncode}, has records: {'records' in listing.stdout}"
        )
        cluster.run_dev(
            "kill",
            *(
                f"pair2-{node}"
                for node in ("a-watchdog", "b-watchdog", "a", "b", "shelf0", "shelf1", "shelf2")
            ),
        )
        try:
            with Gateway(cluster, ["records"]) as gateway:
                actual = gateway.connect("records").pread(4 * MIB, 0)
        except AssertionError as error:
            print(str(error).strip().splitlines()[-1])
            return True, "the only copy of 'records' moved to pair2 after `pair remove pair2`"
        return actual != expected, f"'records' has its data: {actual == expected}"


run_script(run_case)

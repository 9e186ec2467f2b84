# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""After a replica moves to an added pair, its source creates a second one, and `promote` takes the
first, which no longer gets updates.

Promise: REP8 (`promote` keeps every write acknowledged before the recovery point), REP5 and MGR2
(no duplicate names).

Trigger: the destination adds a pair, and `volume move`, `balance` or `pair drain` moves the replica
there before the operator has repeated `remote export` and `remote add`. With --pair-option, the
pair exists from the start, and the credential is from `remote export --pair pair0`.

Effect: the source finds no replica in the pools that its credential lists, and creates another with
the same name and UUID. It reports `sending` and a lag below a second. The destination's name still
refers to the moved copy. After the loss of the source, `replication promote` exits with 0 and puts
that copy into service, without any write since the move. It prints the recovery point of the other
copy, which is "-", and that copy remains a replica.

Cause: RemoteCluster::locate_replication() takes absence from the listed pools for absence
(src/replication/remote_cluster.cc), and the pool that the replica has left does not report the
move (src/pool/replicas/replication_monitor.cc). The manager sends the promotion to the pool of
the volume's name, and describes the first pool that has the replication
(src/manager/routes/replication_routes.cc, replication_queries.cc).

--control exchanges a credential that lists the new pair before the move.
"""

import sys
import time

from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import read_volume, start_site, write_volume
from harness.sites import connect_sites, get_replication, parse_time, wait_for_update
from harness.units import MIB
from harness.waiting import poll_until

USES_PAIR_OPTION = "--pair-option" in sys.argv


def run_case(stack, directory):
    east = start_site(stack, directory, "east")
    west = start_site(stack, directory, "west", pair_count=2 if USES_PAIR_OPTION else 1)
    west.run("remote", "export", "east", "--output", directory / "west.json",
             *(["--pair", "pair0"] if USES_PAIR_OPTION else []))
    east.run("remote", "add", "west", "--file", directory / "west.json")
    write_volume(east, east.create_volume("data", "8M"), b"1" * MIB)
    east.run("replication", "create", "records", "--volume", "data", "--to", "west",
             "--every", "1s")
    wait_for_update(west, "records")
    if not USES_PAIR_OPTION:
        west.run_dev("add-pair")
    if IS_CONTROL:
        connect_sites(east, "east", west, "west")
    if west.run("volume", "move", "data", "--to", "pair1", expected_status=None).returncode != 0:
        return False, "the move was refused"

    write_volume(east, "data", b"2" * MIB)
    acknowledgement_time = time.time()

    def has_current_point():
        point = get_replication(east, "records")["recovery_point"]
        return point is not None and parse_time(point) > acknowledgement_time + 5

    is_reported = poll_until(has_current_point, 30)
    print(f"east:\n{east.run('replication', 'list').stdout}")
    if not is_reported:
        return False, "the source does not report the write as replicated"
    east.stop()
    print(f"west:\n{west.run('replication', 'list').stdout}{west.run('volume', 'list').stdout}")
    promotion = west.run("replication", "promote", "records", expected_status=None)
    print(f"promote exited with {promotion.returncode}: {promotion.stdout}{promotion.stderr}")
    if promotion.returncode != 0:
        return False, "the promotion was refused"
    contents = read_volume(west, "data", MIB)
    return contents != b"2" * MIB, (
        f"the promoted volume holds {contents[:4]}; the source has reported b'2222' as replicated")


run_scenario(run_case)

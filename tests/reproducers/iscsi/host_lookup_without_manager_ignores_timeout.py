"""Without managers, a pause of over 1 s makes a registered host look unregistered.

Promise: during a takeover no request is answered wrongly, volume commands wait for 15 s, and a name
is created at most once, also without managers.

Case: a pair without managers stalls for 2 s. 'volume map' then fails with "host 'db1' is not
registered", 'host list' succeeds with no hosts, and 'host create db1' replaces the existing host,
which loses its mappings and its sessions.

--control leaves the stall out.
"""

import re
import threading

from harness.iscsi_initiator import GOOD, create_iscsi_host
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster
from harness.units import SECTOR_SIZE

CONTROLLERS = ("pair0-a", "pair0-b")
STALL_SECONDS = 2


def run_case(stack, directory):
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory, pool_size="512M", journal_size="32M"))
    cluster.run_dev("down")
    path = cluster.directory / "cluster.toml"
    path.write_text(re.sub(r"\[\[(managers|etcd)\]\]\n(\w.*\n)*", "", path.read_text()))
    cluster.run_dev("up")
    for controller in CONTROLLERS:
        cluster.run("giveback", controller)
    host = create_iscsi_host(cluster, "db1")
    cluster.create_volume("data")
    cluster.run("volume", "map", "data", "db1")
    lun = host.find_lun("data")
    assert host.log_in(0).write(lun, 0, bytes(SECTOR_SIZE)).status == GOOD

    def run_during_stall(*arguments):
        if not IS_CONTROL:
            cluster.run_dev("pause", *CONTROLLERS)
        timer = threading.Timer(STALL_SECONDS, cluster.run_dev, ("resume", *CONTROLLERS))
        timer.start()
        result = cluster.run(*arguments, expected_status=None)
        timer.join()
        cluster.wait_for_pool(takeover_possible=True)
        print(f"{arguments[:3]}: status {result.returncode}: {(result.stdout + result.stderr)!r}")
        return result

    mapping = run_during_stall("volume", "map", "data", "db1")
    listing = run_during_stall("host", "list")
    creation = run_during_stall("host", "create", "db1", "--output", cluster.directory / "new.toml")
    wrong_answers = [
        description
        for description, is_wrong in [
            ("volume map calls db1 unregistered", "not registered" in mapping.stderr),
            ("host list omits db1", listing.returncode == 0 and "db1" not in listing.stdout),
            ("host create accepts db1 again", creation.returncode == 0),
            ("db1 has lost its mapping", "db1" not in cluster.run("volume", "list").stdout),
        ]
        if is_wrong
    ]
    print(f"BUG: {'; '.join(wrong_answers)}" if wrong_answers else "OK: every answer was correct")
    return int(bool(wrong_answers))


if __name__ == "__main__":
    run_scenario(run_case)

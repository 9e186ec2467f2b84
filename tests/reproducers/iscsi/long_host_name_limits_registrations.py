"""A volume stores fewer than 100 registrations if its hosts have long names.

Promise: 12 KiB of registrations per volume, at least 100 with Debian's IQNs. A name has up to 63
characters.

Case: a host with a name of 40 characters and a Debian IQN registers 100 initiator ports.
--control uses a name of 3 characters.
"""

import tomllib

from harness.iscsi_initiator import GOOD, REGISTER, Host
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster

IQN = "iqn.1993-08.org.debian:01:0123456789ab"
PROMISED_COUNT = 100


def run_case(stack, directory):
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory, pool_size="512M", journal_size="32M"))
    cluster.create_volume("data")
    name = "db1" if IS_CONTROL else "pharmacy-records-database-cluster-node01"
    path = cluster.directory / "host.toml"
    cluster.run("host", "create", name, "--iqn", IQN, "--output", path)
    cluster.run("volume", "map", "data", name)
    host = Host(cluster, name, IQN, tomllib.loads(path.read_text())["host"]["iscsi_secret"])
    lun = host.find_lun("data")
    for count in range(PROMISED_COUNT):
        session = host.log_in(0, isid=count)
        response = session.change_reservation(lun, REGISTER, 0, 0x8123456789AB0000 + count)
        session.close()
        if response.status != GOOD:
            print(f"BUG: registration {count + 1} got {response}")
            return 1
    print(f"OK: the volume has {PROMISED_COUNT} registrations")
    return 0


if __name__ == "__main__":
    run_scenario(run_case)

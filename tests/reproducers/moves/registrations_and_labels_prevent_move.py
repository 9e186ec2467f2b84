# Extended: it opens 100 sessions.
"""A volume with its 100 guaranteed registrations cannot move once it also has labels and schedules.

Trigger: 100 iSCSI registrations of a host with a name of 63 characters, 16 labels and 8 schedules,
each within its limit. With --control the volume has the labels and schedules, and 50 registrations.
Effect: every move and drain of the volume is cancelled. The message advises to upgrade the
destination or unmap hosts, although both run this release and the volume has one mapping.
"""

import contextlib
import tomllib

from harness.cluster import STALL_TOLERANT_SETTINGS, get_output
from harness.iscsi_initiator import GOOD, REGISTER, Host
from harness.reproducer import IS_CONTROL, Verdict, run_script, start_cluster

IQN = "iqn.1993-08.org.debian:01:0123456789ab"
HOST_NAME = "pharmacy-records-database-cluster-node01".ljust(63, "x")
REGISTRATION_COUNT = 50 if IS_CONTROL else 100


def run_case() -> Verdict:
    with start_cluster(pair_count=2, settings=STALL_TOLERANT_SETTINGS) as cluster:
        cluster.create_volume("data")
        path = cluster.directory / "host.toml"
        cluster.run("host", "create", HOST_NAME, "--iqn", IQN, "--output", path)
        cluster.run("volume", "map", "data", HOST_NAME)
        host = Host(cluster, HOST_NAME, IQN,
                    tomllib.loads(path.read_text())["host"]["iscsi_secret"])
        lun = host.find_lun("data")
        for index in range(REGISTRATION_COUNT):
            session = host.log_in(0, isid=index)
            response = session.change_reservation(lun, REGISTER, 0, 0x8123456789AB0000 + index)
            with contextlib.suppress(ConnectionError):  # The target can close it first.
                session.log_out()
            assert response.status == GOOD, f"registration {index + 1} got {response}"
        cluster.run("volume", "label", "data",
                    *(f"label-{index:02}={'v' * 24}" for index in range(16)))
        for index in range(8):
            cluster.run("schedule", "create",
                        f"pharmacy-records-and-imaging-every-{index + 1}-hours",
                        "--volume", "data", "--every", f"{index + 1}h", "--keep", 7)
        result = cluster.run("volume", "move", "data", "--to", "pair1", "--ignore-host-paths",
                             expected_status=None)
        return (result.returncode != 0,
                f"`volume move` exited with {result.returncode}: {get_output(result)[-400:]}")


if __name__ == "__main__":
    run_script(run_case)

"""Changing --allow-multiple-addresses makes the only writer "another boot".

One NVMe host keeps its NQN, Host Identifier and IP address throughout. The operator runs `host
set-nqn --allow-multiple-addresses`, and later `host set-nqn` with the same NQN and without that
option. The host reconnects after each command, as Linux does.

Expected: its writes succeed after each reconnect, because it is the same boot of the same machine.
With --control the two commands change only --allow-nqn-alone, which also closes the associations.
"""

import contextlib
import time
from pathlib import Path

from harness.nvme_initiator import SUCCESS, NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, Verdict, run_scenario, start_cluster

HOST_IDENTIFIER = bytes(range(16))
INTERNAL_PATH_ERROR = 0x300
RETRY_TIMEOUT_SECONDS = 25


def run(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    with start_cluster(directory=directory, pool_size="512M", journal_size="32M") as cluster:
        cluster.create_volume("data")
        host = NvmeInitiator(cluster, "db1", "data", host_options=())
        namespace_id = get_namespace_id(cluster, "data")

        def connect_and_write(description: str) -> int:
            """Retry path errors like Linux, and return the first other status."""
            paths = [
                host.connect_path(name, host_identifier=HOST_IDENTIFIER, secret=host.secret)
                for name in ("pair0-a", "pair0-b")
            ]
            start_time = time.monotonic()
            while (status := paths[0].write_sector(namespace_id, b"x")) == INTERNAL_PATH_ERROR:
                if time.monotonic() - start_time > RETRY_TIMEOUT_SECONDS:
                    break
                time.sleep(0.05)
            fences = cluster.run_json("volume", "show", "data")["fences"]
            print(
                f"{description}: status {status:#x} after {time.monotonic() - start_time:.1f} s, "
                f"fences {fences}"
            )
            for path in paths:
                path.drop_connections()
            return status

        assert connect_and_write("at first") == SUCCESS
        option = "--allow-nqn-alone" if IS_CONTROL else "--allow-multiple-addresses"
        cluster.run("host", "set-nqn", "db1", "--nqn", host.nqn, option)
        statuses = [connect_and_write(f"with {option}")]
        cluster.run("host", "set-nqn", "db1", "--nqn", host.nqn)
        statuses.append(connect_and_write(f"without {option}"))
        if all(status == SUCCESS for status in statuses):
            return False, "the host can write after both changes"
        return (
            True,
            (
                f"the unchanged host's writes end with {[hex(s) for s in statuses]} "
                "(0x4083 is Reservation Conflict with Do Not Retry)"
            ),
        )


run_scenario(run)

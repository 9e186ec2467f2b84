"""A partner's restart lets a clone take a running host's path and volume.

The original has both paths and the writer claim. A clone with its NQN, another Host Identifier and
another address gets Controller Busy, and keeps retrying as `pairstore connect` does. The partner
restarts, and the clone's retry arrives before the original's. The operator then runs `takeover`.

Expected: the clone is refused while the original is connected, or the takeover is refused because
it takes the original's last path. The original is never cut off, so it must keep its volume. With
--control the original's retry arrives first.
"""

import contextlib
import time
from pathlib import Path
from typing import Optional

from harness.nvme_initiator import SUCCESS, NvmeInitiator, NvmePath, get_namespace_id
from harness.reproducer import IS_CONTROL, Verdict, run_scenario, start_cluster

OWNER, PARTNER = "pair0-a", "pair0-b"
IDENTITIES = {
    "original": {"host_identifier": b"o" * 16, "source_host": "127.0.0.2"},
    "clone": {"host_identifier": b"c" * 16, "source_host": "127.0.0.3"},
}
KEEP_ALIVE_TIMEOUT_MS = 120_000  # So that the scripted hosts need not send Keep Alive commands.
OBSERVATION_SECONDS = 20


def run(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    with start_cluster(directory=directory, pool_size="512M", journal_size="32M") as cluster:
        cluster.create_volume("data")
        host = NvmeInitiator(cluster, "db1", "data", host_options=())
        namespace_id = get_namespace_id(cluster, "data")

        def try_connect(machine: str, controller: str) -> Optional[NvmePath]:
            try:
                return host.connect_path_once(
                    controller,
                    secret=host.secret,
                    **IDENTITIES[machine],
                    keep_alive_timeout_ms=KEEP_ALIVE_TIMEOUT_MS,
                )
            except ConnectionError:
                return None

        time.sleep(0.5)
        original = {name: try_connect("original", name) for name in (OWNER, PARTNER)}
        assert original[OWNER].write_sector(namespace_id, b"o") == SUCCESS
        time.sleep(1)
        assert not try_connect("clone", OWNER) and not try_connect("clone", PARTNER)

        cluster.run_dev("kill", PARTNER)
        cluster.run_dev("start", PARTNER)
        cluster.wait_for_pools(takeover_possible=True)
        time.sleep(0.5)
        paths = {
            machine: try_connect(machine, PARTNER)
            for machine in (("original", "clone") if IS_CONTROL else ("clone", "original"))
        }
        print("connected to the restarted partner:", [name for name in paths if paths[name]])
        assert original[OWNER].write_sector(namespace_id, b"o") == SUCCESS
        time.sleep(1)
        print(cluster.run("host", "paths").stdout, end="")
        if cluster.run("takeover", OWNER, expected_status=None).returncode != 0:
            return False, "the takeover was refused"

        statuses: dict[str, Optional[int]] = {"original": None, "clone": None}
        start_time = time.monotonic()
        while time.monotonic() - start_time < OBSERVATION_SECONDS:
            for machine in statuses:
                paths[machine] = paths[machine] or try_connect(machine, PARTNER)
                if paths[machine]:
                    statuses[machine] = paths[machine].write_sector(
                        namespace_id, machine[0].encode()
                    )
            if statuses["original"] == SUCCESS:
                return False, "the original writes after the takeover"
            time.sleep(0.5)
        cluster.run("giveback", OWNER, "--ignore-host-paths")
        final_status = original[OWNER].write_sector(namespace_id, b"o")
        data = original[OWNER].read_sector(namespace_id).data[:1]
        return (
            True,
            (
                "after the planned takeover the original could not write for "
                f"{OBSERVATION_SECONDS} s, and the clone's write had status "
                f"{statuses['clone']}; after the giveback the original's write has status "
                f"{final_status:#x}, and it reads {data!r}"
            ),
        )


run_scenario(run)

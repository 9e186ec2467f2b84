"""Queued NVMe writes start after `host finish-rotation` or `host set-nqn` has returned.

A host's writes wait for the volume's limit. The operator revokes the credential with which the host
has authenticated, or takes its NQN away. A snapshot is taken after the command has returned.

Expected: the volume later equals that snapshot, because no request starts after the revocation.
With --control the operator revokes with `host rotate` without an overlap.
"""

import contextlib
import time
from pathlib import Path

from harness.nvme_initiator import READ, SUCCESS, WRITE, NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, Verdict, run_scenario, start_cluster

WRITE_COUNT = 120
ROUND_COUNT = 8


def run(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    late_counts: dict[str, list[int]] = {}
    with start_cluster(directory=directory, pool_size="512M", journal_size="32M") as cluster:
        for index in range(ROUND_COUNT):
            name = f"db{index}"
            cluster.create_volume(name)
            host = NvmeInitiator(cluster, name, name, host_options=())
            namespace_id = get_namespace_id(cluster, name)
            path = host.connect_path("pair0-a", secret=host.secret)
            assert path.read_sector(namespace_id).status == SUCCESS
            rotation = ("rotate", name, "--output", directory / f"{name}-new.toml")
            if IS_CONTROL:
                revocation = rotation
            elif index % 2 == 0:
                cluster.run("host", *rotation, "--overlap", "manual")
                revocation = ("finish-rotation", name)
            else:
                revocation = ("set-nqn", name, "--nqn", f"{host.nqn}-other")
            observer = NvmeInitiator(cluster, f"observer{index}", name).connect_path("pair0-a")
            assert observer.read_sector(namespace_id).status == SUCCESS

            def count_writes() -> int:
                command_id = observer.io_queue.submit_command(
                    READ, namespace_id, (0, 0, WRITE_COUNT - 1), read_size=WRITE_COUNT * 512
                )
                return observer.wait_for_response(command_id).data.count(b"w") // 512

            cluster.run("volume", "limit", name, "--iops", "100")
            for sector in range(WRITE_COUNT):
                path.io_queue.submit_command(WRITE, namespace_id, (sector, 0, 0), b"w" * 512)
            cluster.run("host", *revocation)
            cluster.run("snapshot", "create", f"{name}@revoked")
            cluster.run("volume", "map", f"{name}@revoked", f"observer{index}")
            time.sleep(1.5)
            final_count = count_writes()
            namespace_id = get_namespace_id(cluster, f"{name}@revoked")
            late_counts.setdefault(revocation[0], []).append(final_count - count_writes())
    return (
        any(map(any, late_counts.values())),
        f"writes that were applied after the command had returned, by round: {late_counts}",
    )


run_scenario(run)

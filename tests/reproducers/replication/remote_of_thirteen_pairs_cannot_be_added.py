# Extended: it starts 14 pairs. tests/end_to_end/test_replication.py covers the bug.
"""`remote add` refuses the file that `remote export` writes for a cluster of 13 or more pairs.

Promises: B3 (40 pairs), REP3 and docs/replication.md#remotes.
Trigger: the destination has 13 pairs. With --control it has 12.
Effect: `remote add` fails with "the body has more than 64 arrays and objects", which names no
remedy. A cluster of 40 pairs can be neither a destination nor the target of a failback, except
with `--pair` for at most 12 pairs, and then names are checked only in those.
Cause: the file has 2 + 5 containers per pair (src/manager/routes/remote_routes.cc), and is sent
as the request's body. src/manager/api_server.cc counts all containers instead of their depth.
"""

from harness.reproducer import IS_CONTROL, Verdict, make_cluster, run_script, start_with_sync
from harness.cluster import STALL_TOLERANT_SETTINGS, get_output

PAIR_COUNT = 12 if IS_CONTROL else 13


def run_case() -> Verdict:
    with make_cluster() as source, make_cluster() as destination:
        source.base_port, destination.base_port = 7000, 8000
        for cluster, pair_count in ((source, 1), (destination, PAIR_COUNT)):
            start_with_sync(cluster, "--timeout", "90s", pair_count=pair_count, pool_size="16M",
                            journal_size="4M", settings=STALL_TOLERANT_SETTINGS)
        path = source.directory / "west.json"
        destination.run("remote", "export", "east", "--output", path)
        result = source.run("remote", "add", "west", "--file", path, expected_status=None)
        return (result.returncode != 0,
                f"`remote add` of a file of {path.stat().st_size} bytes for {PAIR_COUNT} pairs "
                f"exited with {result.returncode}: {get_output(result)}")


if __name__ == "__main__":
    run_script(run_case)

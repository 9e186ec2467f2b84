# Extended: it registers 400 hosts.
"""`pair drain` cannot move a deleted volume that was mapped to a few hundred hosts.

Trigger: a volume that is mapped to 400 hosts is deleted, and its pair is drained. With --control
the volume is not deleted, and moves.
Effect: every drain exits with 1. Its remedies, an upgrade or `volume unmap`, do not apply to a
deleted volume. `pair remove` then succeeds, and the volume cannot be undeleted.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.api import ApiClient
from harness.cluster import STALL_TOLERANT_SETTINGS, get_output
from harness.reproducer import IS_CONTROL, Verdict, run_script, start_cluster

HOST_COUNT = 400


def run_case() -> Verdict:
    with start_cluster(pair_count=2, settings=STALL_TOLERANT_SETTINGS) as cluster:
        api = ApiClient(cluster)
        cluster.create_volume("atlas")

        def map_host(index: int) -> None:
            name = f"imaging-workstation-east-{index:04}"
            api.send_request("POST", "/v1/hosts", {"name": name})
            api.send_request("PUT", f"/v1/volumes/atlas/hosts/{name}", {"read_only": True})

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(map_host, range(HOST_COUNT)))
        if not IS_CONTROL:
            cluster.run("volume", "delete", "atlas")
        result = cluster.run("pair", "drain", "pair0", expected_status=None)
        if result.returncode != 0:
            for command in (("pair", "remove", "pair0"), ("volume", "undelete", "atlas")):
                print(*command, "->", get_output(cluster.run(*command, expected_status=None)))
        return (result.returncode != 0,
                f"`pair drain` exited with {result.returncode}: "
                f"{get_output(result).splitlines()[-1:]}")


if __name__ == "__main__":
    run_script(run_case)

# Extended: it takes 16,000 snapshots through the API.
"""Every `volume create` fails while one pool has its limit of snapshots, although others have room.

Trigger: the least provisioned pool has its limit of volumes and snapshots. With --control it has
384 fewer.
Effect: placement chooses that pool each time, so no volume can be created without --controller.
The refusal does not name the pool.
"""

from harness.api import ApiClient
from harness.cluster import STALL_TOLERANT_SETTINGS, get_output
from harness.reproducer import IS_CONTROL, Verdict, run_script, start_cluster

VOLUME_COUNT = 128  # A pool of 64M holds 128 * 128 volumes and snapshots.
SNAPSHOTS_PER_VOLUME = 124 if IS_CONTROL else 127
ATTEMPT_COUNT = 20


def run_case() -> Verdict:
    with start_cluster(pool_size="64M", settings=STALL_TOLERANT_SETTINGS) as cluster:
        api = ApiClient(cluster)
        cluster.create_volume("images", "1G", "pair0-b")
        names = [f"data{index}" for index in range(VOLUME_COUNT)]
        for name in names:
            api.send_request("POST", "/v1/volumes",
                             {"name": name, "size_bytes": 1 << 20, "controller": "pair0-a"})
        for index in range(SNAPSHOTS_PER_VOLUME):
            api.send_request("POST", "/v1/snapshots", {"name": f"hour{index}", "volumes": names})
        results = [cluster.run("volume", "create", f"new{index}", "--size", "1M",
                               expected_status=None) for index in range(ATTEMPT_COUNT)]
        errors = [get_output(result) for result in results if result.returncode != 0]
        cluster.create_volume("elsewhere", "1M", "pair0-b")
        return bool(errors), f"{len(errors)} of {ATTEMPT_COUNT} creations failed: {errors[:1]}"


if __name__ == "__main__":
    run_script(run_case)

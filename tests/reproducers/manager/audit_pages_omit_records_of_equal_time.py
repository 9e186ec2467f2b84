# Extended: its set-up needs a coincidence. test_audit.py covers the bug.
"""Paging `audit list` with the `--until` that it prints omits records, without notice.

Trigger: A page ends between two records of one microsecond.
Effect: One of the two is on neither page.
--control ends the page one record earlier.
"""

import re
from concurrent.futures import ThreadPoolExecutor

from harness.api import ApiClient
from harness.cluster import STALL_TOLERANT_SETTINGS, Cluster, JsonObject
from harness.reproducer import IS_CONTROL, SetupError, Verdict, run_script, start_cluster

MAX_RECORD_COUNT = 10000


def list_records(cluster: Cluster, limit: int, *options: object) -> list[JsonObject]:
    return list(cluster.run_json("audit", "list", "--limit", limit, *options)["records"])


def run_case() -> Verdict:
    with start_cluster("--pools-per-controller", 2, pair_count=3, pool_size="16M",
                       journal_size="8M", settings=STALL_TOLERANT_SETTINGS) as cluster:
        api = ApiClient(cluster)
        for first_index in range(0, 600, 100):
            with ThreadPoolExecutor(4) as executor:
                list(executor.map(
                    lambda index: api.send_request("POST", "/v1/hosts", {"name": f"host{index}"}),
                    range(first_index, first_index + 100)))
            records = list_records(cluster, MAX_RECORD_COUNT)
            times = [record["time"] for record in records]
            indexes = [index for index in range(2, len(times) - 20)
                       if times[index - 2] < times[index - 1] == times[index] < times[index + 1]]
            if indexes:
                break
        else:
            raise SetupError("no two records have the same time")
        end_time = times[-10]
        records = [record for record in records if record["time"] < end_time]
        limit = len(records) - indexes[-1] + (1 if IS_CONTROL else 0)
        notice = cluster.run("audit", "list", "--limit", limit, "--until", end_time).stderr
        next_time = re.findall(r"--until (\S+)", notice)[0]
        listed = (list_records(cluster, MAX_RECORD_COUNT, "--until", next_time)
                  + list_records(cluster, limit, "--until", end_time))
        missing = [record for record in records if record not in listed]
        return bool(missing), (f"two pages omit {len(missing)} of {len(records)} records, of which "
                               f"{len(indexes)} pairs have equal times: {missing}")


if __name__ == "__main__":
    run_script(run_case)

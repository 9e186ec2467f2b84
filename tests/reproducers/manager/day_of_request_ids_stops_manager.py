"""A manager catches up after a restart, in a cluster of 9,000 volumes.

etcd keeps one `requests/` key for each change of the last day. One snapshot per volume and hour
makes 216,000, and deleting the oldest as often makes 432,000. After a restart the manager reads
them all in one request, which exceeds its timeout of 4 s for etcd. The failure starts a new store
epoch, whose catch-up repeats the request. No command that needs the catalog ever succeeds again,
and the job that would expire the keys needs the same request.

To save time, the script makes one change and stores copies of its key, with other request IDs, in
etcd. --through-api makes every change through the REST API instead, which takes many minutes.
CHANGE_COUNT in the environment overrides the number.

--control: 20,000 changes.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster.etcd import read_prefix, write_keys
from harness.api import ApiClient
from harness.reproducer import IS_CONTROL, run_script, start_cluster

CHANGE_COUNT = int(os.environ.get("CHANGE_COUNT", 20_000 if IS_CONTROL else 432_000))
THREAD_COUNT = 16
WAIT_SECONDS = 35


def make_changes(cluster, index):
    name = cluster.create_volume(f"volume{index}", "1M")
    api = ApiClient(cluster)
    for _ in range(CHANGE_COUNT // THREAD_COUNT):
        try:
            api.send_request("PUT", f"/v1/volumes/{name}/shared", {"shared": False})
        except (AssertionError, OSError) as error:
            print(f"a change of {name} has failed: {error}")
            return


def store_request_keys(cluster, value):
    write_keys(
        cluster,
        {
            f"requests/{os.urandom(32).hex()}/volume{index % 9000}@hourly": value
            for index in range(CHANGE_COUNT // THREAD_COUNT)
        },
    )


def run_case():
    with start_cluster() as cluster, ThreadPoolExecutor(THREAD_COUNT) as executor:
        cluster.create_volume("records", "1M")
        (value,) = read_prefix(cluster, "requests/").values()
        if "--through-api" in sys.argv:
            list(executor.map(make_changes, [cluster] * THREAD_COUNT, range(THREAD_COUNT)))
        else:
            list(
                executor.map(
                    store_request_keys, [cluster] * THREAD_COUNT, [value.encode()] * THREAD_COUNT
                )
            )
        cluster.run("volume", "show", "records")
        cluster.run_dev("kill", "manager")
        cluster.run_dev("start", "manager")
        deadline = time.monotonic() + WAIT_SECONDS
        while time.monotonic() < deadline:
            result = cluster.run(
                "volume", "show", "records", "--timeout", "5s", expected_status=None
            )
            if result.returncode == 0:
                return False, f"the manager answers after {CHANGE_COUNT} changes and a restart"
            print(result.stderr.strip())
        print(*cluster.read_logs()["manager"].splitlines()[-2:], sep="\n")
        return True, f"no answer for {WAIT_SECONDS} s after {CHANGE_COUNT} changes and a restart"


run_script(run_case)

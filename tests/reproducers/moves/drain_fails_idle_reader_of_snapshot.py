# Extended: it moves 16,800 snapshots.
"""`pair drain` gives I/O errors to an idle reader of a snapshot, if its group has many snapshots.

Trigger: a group has over 16,384 snapshots, such as 20 volumes with five weeks of hourly ones. A
gateway with the cluster file serves one of them, which has no mapping, and is briefly idle.
`pair drain` moves the group, and then one more volume. With --control, it has 16,000 snapshots.
Effect: every later read of that gateway fails, although the snapshot is intact in the new pool.
"""

import os

import nbd

from harness.api import ApiClient
from harness.attachment import Attachment
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.reproducer import IS_CONTROL, Verdict, run_script, start_cluster

VOLUME_COUNT = 200
SNAPSHOTS_PER_VOLUME = 80 if IS_CONTROL else 84
READER_COUNT = 5


def run_case() -> Verdict:
    with start_cluster(pair_count=2, pool_size="1G", settings=STALL_TOLERANT_SETTINGS) as cluster:
        api = ApiClient(cluster)
        names = [f"data{index}" for index in range(VOLUME_COUNT)]
        for name in (*names, "other"):
            api.send_request("POST", "/v1/volumes",
                             {"name": name, "size_bytes": 1 << 20, "controller": "pair0-a"})
        contents = os.urandom(4096)
        with Attachment(cluster, "data0") as handle:
            handle.pwrite(contents, 0)
        for index in range(SNAPSHOTS_PER_VOLUME):
            api.send_request("POST", "/v1/snapshots", {"name": f"hour{index}", "volumes": names})
        readers = []
        for index in range(READER_COUNT):
            readers.append(Attachment(cluster, f"data0@hour{index}", "--read-only"))
            assert readers[-1].handle.pread(4096, 0) == contents

        print(cluster.run("pair", "drain", "pair0").stdout[-300:])

        errors = []
        for reader in readers:
            try:
                assert reader.handle.pread(4096, 0) == contents
            except nbd.Error as error:
                errors.append(str(error))
        with Attachment(cluster, "data0@hour0", "--read-only") as handle:
            assert handle.pread(4096, 0) == contents
        return bool(errors), (f"after draining {VOLUME_COUNT * SNAPSHOTS_PER_VOLUME} snapshots, "
                              f"{len(errors)} of {READER_COUNT} readers get errors: {errors[:1]}")


if __name__ == "__main__":
    # All gateways of a machine check their locations at the same multiples of 5 s.
    run_script(run_case, attempt_count=3)

# Extended: it measures a delay of 3 s. test_revocations.py covers the bug.
"""Revoked tokens keep writing while an unrelated pair is offline.

Trigger: `token revoke` of a token with six descendants, each of which has attached a volume.
Effect: Their gateways lose their access one at a time, 6.6 s apart.
--control leaves that pair online.
"""

import contextlib
import time

import nbd

from harness.cluster import get_output
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.tokens import create_operator

TOKEN_COUNT = 6
TOLERANCE_SECONDS = 3


def can_write(handle):
    try:
        handle.pwrite(bytes(512), 0)
    except nbd.Error:
        return False
    return True


def run_case():
    with (start_cluster(pair_count=3, pool_size="64M") as cluster,
          contextlib.ExitStack() as stack):
        creator = create_operator(cluster, "stolen", "administrator")
        handles = []
        for index in range(TOKEN_COUNT):
            volume = cluster.create_volume(f"data{index}", "4M")
            view = create_operator(creator, f"descendant{index}", "operator")
            handles.append(stack.enter_context(Gateway(view, [volume])).connect(volume))
        assert all(map(can_write, handles))
        if not IS_CONTROL:
            cluster.run_dev("kill", "pair2-a", "pair2-b")

        start_time = time.monotonic()
        result = cluster.run("token", "revoke", "stolen", expected_status=None)
        return_time = time.monotonic()
        print(f"status {result.returncode} after {return_time - start_time:.0f} s:",
              get_output(result))
        while handles := list(filter(can_write, handles)):
            time.sleep(0.1)
            if time.monotonic() > return_time + 60:
                break
        delay_seconds = time.monotonic() - return_time
        return (delay_seconds > TOLERANCE_SECONDS,
                f"a revoked token has written until {delay_seconds:.0f} s after the command ended")


run_script(run_case)

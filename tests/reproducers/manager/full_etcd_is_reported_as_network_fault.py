# Extended: it fills etcd. test_revocations.py covers the bug.
"""Once etcd reaches its quota, `token revoke` fails and blames the network.

Trigger: etcd's database reaches a quota of 400 KB, which stands for its default of 2 GiB.
Effect: The token keeps working, and neither the error nor `status` names the cause.
--control keeps the default quota.
"""

import os
import re

from harness.cluster import get_output
from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import start_site, try_command
from harness.tokens import create_operator

MAX_VOLUME_COUNT = 1000


def run_case(stack, directory):
    if not IS_CONTROL:
        os.environ["ETCD_QUOTA_BACKEND_BYTES"] = "400000"
    cluster = start_site(stack, directory)
    administrator = create_operator(cluster, "alice", "administrator")
    for index in range(200 if IS_CONTROL else MAX_VOLUME_COUNT):
        if cluster.run("volume", "create", f"v{index}", "--size", "1M", "--timeout", "3s",
                       expected_status=None).returncode != 0:
            print(f"the creation of volume {index} fails")
            break
    revocation = cluster.run("token", "revoke", "alice", "--timeout", "3s", expected_status=None)
    print(get_output(revocation))
    if revocation.returncode == 0:
        return False, "the token is revoked"
    is_accepted = try_command(administrator, "volume", "list", "--limit", 1)
    if not is_accepted and re.search("quota|space|full", get_output(revocation), re.IGNORECASE):
        return False, "the error names the cause"
    try_command(cluster, "status")
    return True, f"the error does not name the quota; the token is still accepted: {is_accepted}"


run_scenario(run_case)

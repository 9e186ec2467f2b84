"""An operator can read snapshots as another token.

Trigger: `host set-nqn token.nightly --allow-nqn-alone`. With --remote, `host rotate remote.east`.
Effect: The NQN reads that token's snapshot without a credential, also after the operator's
revocation. With --remote, the remote's credential is revoked.
--control leaves the operator's command out.
"""

import sys

from harness.cluster import get_output
from harness.gateway import Gateway
from harness.nvme_initiator import NvmePath
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.tokens import create_operator
from harness.waiting import poll_until

NQN = "nqn.2027-01.test:workstation"
DATA = b"p" * 512


def run_operator_command(operator, *arguments):
    if not IS_CONTROL:
        result = operator.run(*arguments, expected_status=None)
        print(f"status {result.returncode}: {get_output(result)}")


def check_remote(cluster, operator):
    def get_credential_id():
        return cluster.run_json("host", "list")["hosts"][0]["credential_id"]

    cluster.run("remote", "export", "east", "--output", cluster.directory / "east.json")
    credential_id = get_credential_id()
    run_operator_command(operator, "host", "rotate", "remote.east", "--output",
                         cluster.directory / "east.toml")
    return (get_credential_id() != credential_id,
            f"the remote's credential was {credential_id}, and is {get_credential_id()}")


def check_token_host(cluster, operator):
    def list_readers():
        records = cluster.run_json("audit", "list", "--text", "read the snapshot")["records"]
        return [record["principal"] for record in records]

    with Gateway(cluster, [cluster.create_volume("records", "4M")]) as gateway:
        gateway.connect("records").pwrite(DATA, 0)
    cluster.run("snapshot", "create", "records@daily")
    with Gateway(create_operator(cluster, "nightly", "backup"), ["records@daily"]):
        pass
    run_operator_command(operator, "host", "set-nqn", "token.nightly", "--nqn", NQN,
                         "--allow-nqn-alone")
    cluster.run("token", "revoke", "mallory")
    subsystem = cluster.run_json("nvme", "list")["subsystems"][0]
    try:
        path = NvmePath(subsystem["addresses"][0], subsystem["nqn"], NQN)
    except (AssertionError, ConnectionError):
        return False, "the NQN is refused"
    has_read = any(path.read_sector(namespace_id).data == DATA
                   for namespace_id in path.list_namespace_ids())
    poll_until(list_readers, 3)
    return has_read, f"the NQN has read the snapshot, and the audit log names {list_readers()}"


def run_case():
    with start_cluster(pool_size="64M") as cluster:
        operator = create_operator(cluster, "mallory", "operator")
        return (check_remote if "--remote" in sys.argv else check_token_host)(cluster, operator)


run_script(run_case)

"""A host's credential can store manager records, which the managers then copy into etcd.

Trigger: A host without a mapping sends release_claims with a success_record that deletes a token.
Effect: The pool stores the record, and a manager deletes the token.
--control sends the record as put_manager_record, which the pool refuses.
"""

import time

from harness.host_connection import HostConnection
from harness.hosts import register_host
from harness.native_protocol import COMMAND_OPCODE, encode_field
from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import start_site
from harness.tokens import create_operator
from harness.waiting import poll_until

ACCESS_FIELD, RELEASE_CLAIMS_FIELD, PUT_RECORD_FIELD, SUCCESS_RECORD_FIELD = 40, 2, 32, 33


def list_token_names(cluster):
    return [token["name"] for token in cluster.run_json("token", "list")["tokens"]]


def run_case(stack, directory):
    cluster = start_site(stack, directory)
    administrator = create_operator(cluster, "alice", "administrator")
    host = register_host(cluster, "db1")
    record = encode_field(1, "tokens/alice") + encode_field(2, time.time_ns() // 1000 + 10**6)
    if IS_CONTROL:
        command = encode_field(PUT_RECORD_FIELD, record)
    else:
        command = (encode_field(ACCESS_FIELD, encode_field(RELEASE_CLAIMS_FIELD, b""))
                   + encode_field(SUCCESS_RECORD_FIELD, record))
    with HostConnection(host.config_path) as connection:
        status, payload = connection.execute_request(COMMAND_OPCODE, command)
    print(f"the reply has status {status}: {payload!r}")
    start_time = time.monotonic()
    if status != 0 or not poll_until(lambda: "alice" not in list_token_names(cluster), 40, 0.5):
        return False, "the token is unchanged"
    result = administrator.run("volume", "list", expected_status=None)
    print(f"`volume list` with the token exits with {result.returncode}: {result.stderr.strip()}")
    return True, f"the host's command deleted the token after {time.monotonic() - start_time:.0f} s"


run_scenario(run_case)

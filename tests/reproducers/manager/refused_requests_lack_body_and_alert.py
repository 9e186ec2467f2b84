"""The audit record of a request that its role forbids lacks the body.

Trigger: A backup token asks for a restore. With --rename, a token renames a volume that has a
locked snapshot.
Effect: `audit list --text VOLUME` does not find it. With --rename, the counter of the alert
PairstoreCommandRefusedByLocks stays 0.
--control sends a request that the handler refuses instead.
"""

import sys
import tomllib
import urllib.request

from harness.api import ApiClient
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.tokens import create_operator, get_token


def check_audit_record(cluster):
    api = ApiClient(cluster, get_token(create_operator(cluster, "backup")))
    path, status = ("delete", 409) if IS_CONTROL else ("restore", 403)
    api.send_request("POST", f"/v1/snapshots/{path}", {"name": "daily", "volumes": ["records"]},
                     expected_status=status)
    (record,) = cluster.run_json("audit", "list", "--principal", "backup")["records"]
    return not record.get("body"), f"the record has the body {record.get('body')}"


def check_alert_counter(cluster):
    arguments = ("pair", "remove", "pair0") if IS_CONTROL else ("volume", "rename", "records", "x")
    result = create_operator(cluster, "administrator").run(*arguments, expected_status=1)
    assert "no token suffices" in result.stderr, result.stderr
    address = tomllib.loads(cluster.config_path.read_text())["managers"][0]["metrics_address"]
    with urllib.request.urlopen(f"http://{address}/metrics") as response:
        (line,) = [line for line in response.read().decode().splitlines()
                   if line.startswith("pairstore_manager_lock_refusals_total")]
    return line.endswith(" 0"), line


def run_case():
    with start_cluster(pool_size="64M") as cluster:
        cluster.create_volume("records", "4M")
        cluster.run("snapshot", "create", "records@daily", "--lock", "1h")
        return (check_alert_counter if "--rename" in sys.argv else check_audit_record)(cluster)


run_script(run_case)

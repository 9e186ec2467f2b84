"""A token whose revocation has succeeded is never accepted again.

After `token revoke`, both controllers stop, and the token's keys in etcd get their earlier values,
as after the revert of a machine with the manager and etcd. A read-only route accepts the token.

--control does not revert the keys.
"""

from cluster.etcd import read_prefix, write_keys
from harness.api import get_address, send_http_request
from harness.journal_loss import stop_controllers
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def run_case(route="/v1/pairs"):
    with start_cluster() as cluster:
        token = cluster.run("token", "create", "monitoring").stdout.strip()
        old_values = {prefix + name: value.encode() for prefix in ("tokens/", "versions/tokens/")
                      for name, value in read_prefix(cluster, prefix).items()}
        assert old_values, "etcd has no key of the token"
        cluster.run("token", "revoke", "monitoring")
        stop_controllers(cluster, "pair0")
        if not IS_CONTROL:
            write_keys(cluster, old_values)
        status, _ = send_http_request(get_address(cluster, "managers"), "GET", route, None,
                                      {"Authorization": f"Bearer {token}"})
        return status == 200, f"GET {route} with the revoked token gets status {status}"


if __name__ == "__main__":
    run_script(run_case)

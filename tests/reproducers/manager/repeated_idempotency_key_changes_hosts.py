"""For a day, repeating a successful change with its Idempotency-Key has no effect.

Each change below succeeds, another change follows, and the first is repeated with its key.
docs/openapi.yaml lists the header for POST /v1/hosts. The other routes accept it, and the command
line sends it to them when it fails over to another manager.

--control: nothing is repeated.
"""

from harness.api import ApiClient
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until


def run_case():
    with start_cluster(pair_count=2) as cluster:
        api = ApiClient(cluster)
        failures = []

        def check_repetition(method, path, body, change_state, read_state):
            headers = {"Idempotency-Key": "key"}
            api.send_request(method, path, body, headers=headers)
            change_state()
            expected = read_state()
            if not IS_CONTROL:
                try:
                    api.send_request(method, path, body, headers=headers)
                except AssertionError:
                    pass  # A refusal has no effect either.
            if (actual := read_state()) != expected:
                print(f"{method} {path}: {expected} became {actual}")
                failures.append(f"{method} {path}")

        def list_hosts():
            return [
                (host["name"], host["credential_id"], host["nqn"])
                for host in api.send_request("GET", "/v1/hosts")["hosts"]
            ]

        def get_pool_after_moves():
            wait_until(lambda: not api.send_request("GET", "/v1/moves")["moves"])
            return api.send_request("GET", "/v1/volumes/records")["pool"]

        check_repetition(
            "POST",
            "/v1/hosts",
            {"name": "db1"},
            lambda: api.send_request("DELETE", "/v1/hosts/db1"),
            list_hosts,
        )
        api.send_request("POST", "/v1/hosts", {"name": "db2"})
        check_repetition("POST", "/v1/hosts/db2/credential", None, list_hosts, list_hosts)

        def rotate_again():
            for method in ("DELETE", "POST", "DELETE"):
                api.send_request(method, "/v1/hosts/db2/overlap")

        # The repetition makes the revoked credential of the first rotation valid again.
        check_repetition("POST", "/v1/hosts/db2/overlap", None, rotate_again, list_hosts)
        check_repetition(
            "PATCH",
            "/v1/hosts/db2",
            {"nqn": "nqn.2027-01.example:old"},
            lambda: api.send_request("PATCH", "/v1/hosts/db2", {"nqn": ""}),
            list_hosts,
        )
        check_repetition(
            "DELETE",
            "/v1/hosts/db2",
            None,
            lambda: api.send_request("POST", "/v1/hosts", {"name": "db2"}),
            list_hosts,
        )
        check_repetition(
            "POST",
            "/v1/tokens",
            {"name": "backup", "role": "administrator"},
            lambda: api.send_request("DELETE", "/v1/tokens/backup"),
            lambda: api.send_request("GET", "/v1/tokens"),
        )
        cluster.create_volume("records", "1M", "pair0-a")
        check_repetition(
            "POST",
            "/v1/moves",
            {"volumes": ["records"]},
            get_pool_after_moves,
            get_pool_after_moves,
        )
        return bool(failures), f"repetitions with an effect: {failures}"


run_script(run_case)

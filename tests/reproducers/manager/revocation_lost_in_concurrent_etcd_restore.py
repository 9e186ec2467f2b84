"""An emptied etcd revives no token or credential whose revocation succeeded.

`token revoke` and `host delete` have committed their changes to etcd, and are waiting for a slow
pair. etcd is then emptied as in the runbook, with the manager running. Both commands read their
records from etcd again, send the old ones to the pools, and exit with 0. The token and the host
file stay valid for good.

--control: etcd is emptied after the commands have returned.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

from cluster.etcd import read_prefix, send_range_request
from harness.api import get_address, send_http_request
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until


def empty_etcd(cluster):
    cluster.run_dev("kill", "etcd")
    shutil.rmtree(cluster.directory / "etcd")


def run_case():
    settings = {"watchdog.hang_timeout": "5s", "detection.peer_timeout": "5s"}
    with start_cluster(
        pair_count=2, settings=settings
    ) as cluster, ThreadPoolExecutor() as executor:
        cluster.create_volume("records", "1M", "pair0-a")
        host = register_host(cluster, "db1", "records")
        token = cluster.run("token", "create", "backup", "--role", "administrator").stdout.strip()
        host_record = send_range_request(cluster, "range", "hosts/")["kvs"]

        cluster.run_dev("pause", "pair1-a")
        commands = [
            executor.submit(cluster.run, *command.split(), expected_status=None)
            for command in ("token revoke backup", "host delete db1")
        ]
        wait_until(
            lambda: not read_prefix(cluster, "tokens/")
            and send_range_request(cluster, "range", "hosts/")["kvs"] != host_record,
            "etcd has both revocations",
            interval=0.005,
        )
        if not IS_CONTROL:
            empty_etcd(cluster)
        cluster.run_dev("resume", "pair1-a")
        if IS_CONTROL:
            for command in commands:
                command.result()
            empty_etcd(cluster)
        cluster.run_dev("start", "etcd")
        token_result, host_result = (command.result() for command in commands)
        cluster.run("catalog", "rebuild")

        status, _ = send_http_request(
            get_address(cluster, "managers"),
            "GET",
            "/v1/tokens",
            None,
            {"Authorization": f"Bearer {token}"},
        )
        is_host_valid = "records" in host.run("volume", "list", expected_status=None).stdout
        return (
            (token_result.returncode == 0 and status == 200)
            or (host_result.returncode == 0 and is_host_valid),
            (
                f"`token revoke` exited with {token_result.returncode} and the token gets status "
                f"{status}; `host delete` exited with {host_result.returncode} and the host file "
                f"is valid: {is_host_valid}"
            ),
        )


run_script(run_case)

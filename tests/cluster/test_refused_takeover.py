"""A refusal is final only once no other attempt of the request can reach a controller."""

import contextlib
import dataclasses
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.api import ApiClient, get_address, send_http_request
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.controller_proxy import ControllerProxy
from harness.ports import reserve_ports
from harness.redundancy import wait_for_redundancy
from harness.waiting import wait_until

# The frame type of an AdminRequest, and its member hand_over.
HANDOVER_MARKER = b"\x20\x00\x00\x00\x12\x00"
pytestmark = pytest.mark.cluster_settings({"giveback.automatic": "false", **STALL_TOLERANT_SETTINGS,
                                           "detection.peer_timeout": "2s"})


def request_takeover(cluster, manager_index, key="1"):
    headers = {"Authorization": f"Bearer {ApiClient(cluster).token}", "Idempotency-Key": key}
    return send_http_request(get_address(cluster, "managers", manager_index), "POST",
                             "/v1/controllers/pair0-a/takeover", b"{}", headers)


@contextlib.contextmanager
def run_manager(view, name):
    def is_listening():
        with contextlib.suppress(ConnectionError):
            return send_http_request(address, "GET", "/v1/health", None, {})

    address = get_address(view, "managers", int(name == "manager2"))
    with subprocess.Popen(view.make_command("manager", name), stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(is_listening)
            yield
        finally:
            process.kill()


def make_mirror_stale(cluster):
    cluster.run_dev("cut-link", "pair0")
    cluster.wait_for_pools(mirror_state="stale")


def test_delayed_attempt_does_not_run_after_a_refusal_that_missed_its_controller(cluster):
    with contextlib.ExitStack() as stack:
        port = stack.enter_context(reserve_ports())
        with cluster.config_path.open("a") as config_file:
            config_file.write(f'\n[[managers]]\nname = "manager2"\naddress = "127.0.0.1:{port}"\n')
        # The second manager has a wrong address of pair0-a.
        text = cluster.config_path.read_text()
        address = tomllib.loads(text)["pairs"][0]["controllers"][0]["address"]
        partitioned = dataclasses.replace(cluster, host_file=cluster.directory / "partitioned.toml")
        partitioned.host_file.write_text(text.replace(f'"{address}"', f'"127.0.0.1:{port + 10}"'))
        cluster.run_dev("kill", "manager")
        executor = stack.enter_context(ThreadPoolExecutor())
        proxy = stack.enter_context(ControllerProxy(cluster))
        stack.enter_context(run_manager(proxy.view, "manager"))
        stack.enter_context(run_manager(partitioned, "manager2"))
        wait_for_redundancy(cluster)
        proxy.hold_write(HANDOVER_MARKER)
        executor.submit(request_takeover, cluster, 0)
        wait_until(proxy.is_holding_write.is_set)

        make_mirror_stale(cluster)
        # No other attempt of this request exists.
        status, body = request_takeover(cluster, 1, key="2")
        assert status == 409, body
        status, body = request_takeover(cluster, 1)
        assert status == 503 and b"cannot be fenced" in body

        # The repetition now has an outcome, which the delayed attempt does not change.
        cluster.run_dev("heal-link", "pair0")
        wait_for_redundancy(cluster)
        replacement = cluster.directory / "replacement.toml"
        replacement.write_text(text)
        replacement.rename(partitioned.host_file)
        assert request_takeover(cluster, 1)[0] == 200
        cluster.run("giveback", "pair0-a")
        wait_for_redundancy(cluster)
        proxy.release_write()
        wait_until(proxy.has_answered_write.is_set)
        assert cluster.get_pool()["current_owner"] == "pair0-a"


def test_repeated_refusal_for_a_controller_that_was_down_all_along_is_final(cluster):
    make_mirror_stale(cluster)
    cluster.run_dev("kill", "pair0-a-watchdog", "pair0-a")
    responses = [request_takeover(cluster, 0) for _ in range(2)]
    assert responses[0][0] == 409 and responses[1] == responses[0]

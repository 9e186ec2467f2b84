"""Nodes and commands that use a cluster file that `pairstore dev` did not write."""

import contextlib
import subprocess

import pytest

from harness.cluster import CONTROLLERS, WATCHDOGS

CLUSTER_FILE_TEMPLATE = """\
version = 1
secret_file = "cluster.key"
takeover.on_stale_mirror = "Offline"

[[pairs]]
name = "site"
journal_size = "16 MiB"
controllers = [
  {{ name = "pair0-a", address = ":{0}", link_address = ":{1}" }},
  {{ name = "pair0-b", address = "localhost:{2}", link_address = "127.0.0.1:{3}" }},
]
shelves = [
  {{ name = "top", address = {4}, directory = "disks/top" }},
  {{ name = "middle", address = {5} }},
  {{ name = "bottom", address = {6} }},
]
pools = [
  {{ name = "pharmacy", home_owner = "pair0-a", capacity = "256m" }},
  {{ name = "records", home_owner = "pair0-b", capacity = "1G" }},
]
"""
NODES_BY_ROLE = {
    "watchdog": WATCHDOGS,
    "controller": CONTROLLERS,
    "shelf": ("top", "middle", "bottom"),
}


@pytest.fixture
def custom_cluster(unstarted_cluster, base_port):
    text = CLUSTER_FILE_TEMPLATE.format(*range(base_port, base_port + 14, 2))
    unstarted_cluster.config_path.write_text(text, encoding="utf-8-sig", newline="\r\n")
    for name in ("cluster.key", "encryption-key"):
        path = unstarted_cluster.directory / name
        path.touch(mode=0o600)
        path.write_text(f"{name} of the test cluster\n")
    return unstarted_cluster


def test_nodes_start_alone_in_any_order(custom_cluster, start_workload):
    log_directory = custom_cluster.directory / "log"
    log_directory.mkdir()
    processes = []
    with contextlib.ExitStack() as stack:
        for role, nodes in NODES_BY_ROLE.items():
            for node in nodes:
                log_file = stack.enter_context((log_directory / f"{node}.log").open("a"))
                command = custom_cluster.make_command(role, node)
                processes.append(stack.enter_context(subprocess.Popen(command, stderr=log_file)))
                stack.callback(processes[-1].terminate)
        custom_cluster.run("pool", "create", "site")
        custom_cluster.wait_for_pools(state="online", takeover_possible=True)
        workload = start_workload()
        custom_cluster.run("takeover", "pair0-b")
        workload.verify_contents()
    assert [process.returncode for process in processes] == [0] * len(processes)
    assert list(custom_cluster.directory.glob("disks/top/*.disk"))


@pytest.mark.parametrize("command", ["status", "controller pair0-a", "volume list"])
def test_invalid_cluster_file_is_reported_with_its_line(custom_cluster, command):
    path = custom_cluster.config_path
    path.write_bytes(path.read_bytes().replace(b"16 MiB", b"16 X"))
    result = custom_cluster.run(*command.split(), expected_status=1)
    assert f"{path}: line 7: journal_size: '16 X'" in result.stderr


def test_missing_cluster_file(unstarted_cluster):
    result = unstarted_cluster.run("status", expected_status=1)
    assert f"{unstarted_cluster.config_path}: No such file" in result.stderr
    assert "holds no cluster" in unstarted_cluster.run_dev("down", expected_status=1).stderr


def test_config_option_overrides_the_environment(custom_cluster, monkeypatch):
    command = [custom_cluster.binary, "status"]
    monkeypatch.setenv("PAIRSTORE_CONFIG", str(custom_cluster.config_path))
    assert b"pharmacy" in subprocess.check_output(command)
    monkeypatch.setenv("PAIRSTORE_CONFIG", str(custom_cluster.directory / "missing.toml"))
    command += ["--config", custom_cluster.config_path]
    assert b"pharmacy" in subprocess.check_output(command)

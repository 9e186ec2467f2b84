"""What the controllers run with counts, not what lies in their directories or in another file."""

import itertools
import re
import subprocess

from harness.cluster import CONTROLLERS
from harness.waiting import wait_until

MIB = 2**20


def test_status_reports_the_capacity_that_the_controllers_run_with(unstarted_cluster,
                                                                   start_gateway):
    cluster = unstarted_cluster.start(pool_size="32M")
    handle = start_gateway(cluster.create_volume("records", "32M")).connect("records")
    handle.pwrite(b"x" * 30 * MIB, 0)
    cluster.wait_for_pools("pair0-a", used_bytes=30 * MIB, configuration_mismatch="")

    lines = cluster.config_path.read_text().splitlines(keepends=True)
    text = "".join(line for line in lines if not line.startswith("data_disk_size"))
    text = text.replace('capacity = "32M"', 'capacity = "640M"')
    cluster.config_path.write_text(text.replace("automatic = true", "automatic = false"))

    [pool] = cluster.get_pools("pair0-a")
    assert (pool["capacity_bytes"], pool["nearly_full"]) == (32 * MIB, True)
    assert not pool["giveback_manual"]
    for controller in CONTROLLERS:
        assert f"{controller} runs with capacity = 32M, not 640M" in pool["configuration_mismatch"]
    assert "giveback.automatic = true, not false" in cluster.run("status").stdout
    assert all(disk["size_bytes"] < 64 * MIB for disk in cluster.run_json("disk", "list")["disks"])


def test_fault_markers_affect_only_nodes_that_dev_started(cluster):
    cluster.run_dev("kill", "pair0-b-watchdog", "pair0-b")
    (cluster.directory / "pair0-b" / "link-cut").touch()
    with subprocess.Popen(cluster.make_command("controller", "pair0-b")) as controller:
        try:
            wait_until(lambda: cluster.get_node("pair0-b")["link"] == "up", "the link is up")
            cluster.wait_for_pools(mirror_state="in_sync")
        finally:
            controller.terminate()


def test_status_and_nvme_list_report_the_addresses_that_the_controllers_listen_on(cluster):
    subsystems = cluster.run_json("nvme", "list")
    lines = cluster.config_path.read_text().splitlines(keepends=True)
    removed_keys = ("nvme_address", "metrics_address")
    cluster.config_path.write_text(
        "".join(line for line in lines if not line.startswith(removed_keys)))

    assert cluster.run_json("nvme", "list") == subsystems
    for pool in cluster.get_pools():
        for controller, key in itertools.product(CONTROLLERS, removed_keys):
            assert f"{controller} runs with {key} = 127.0.0.1:" in pool["configuration_mismatch"]

    cluster.run("rolling-restart")
    cluster.wait_for_pools(configuration_mismatch="")
    assert "no controller is" in cluster.run("nvme", "list", expected_status=1).stderr


def test_host_name_in_a_portal_address_is_not_a_configuration_mismatch(cluster):
    def replace_portal_hosts(old, new):
        cluster.config_path.write_text(re.sub(
            f'((nvme|iscsi)_address = "){old}', rf"\g<1>{new}", cluster.config_path.read_text()))

    cluster.stop()
    replace_portal_hosts("127.0.0.1", "localhost")
    cluster.run_dev("up")
    assert [pool["configuration_mismatch"] for pool in cluster.get_pools()] == ["", ""]
    replace_portal_hosts("localhost", "127.0.0.1")
    mismatch = cluster.get_pools()[0]["configuration_mismatch"]
    for key in ("nvme_address", "iscsi_address"):
        assert f"runs with {key} = localhost" in mismatch


def test_rolling_restart_refuses_a_capacity_below_the_used_space(unstarted_cluster, start_gateway):
    cluster = unstarted_cluster.start(pool_size="32M")
    handle = start_gateway(cluster.create_volume("records", "32M")).connect("records")
    handle.pwrite(b"x" * 20 * MIB, 0)
    cluster.wait_for_pools("pair0-a", used_bytes=20 * MIB, takeover_possible=True)
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text.replace('capacity = "32M"', 'capacity = "16M"'))
    assert "capacity 16M is below" in cluster.run("rolling-restart", expected_status=1).stderr
    handle.pwrite(b"y" * MIB, 20 * MIB)

"""`key rotate` replaces the key that wraps the pools' keys, online."""

import dataclasses
import os
import random
import subprocess
import time

import pytest

from harness.cluster import CONTROLLERS, SHELVES, STALL_TOLERANT_SETTINGS
from harness.redundancy import wait_for_redundancy
from harness.tokens import create_operator
from harness.waiting import wait_until
from harness.writer import VerifyingWriter

pytestmark = pytest.mark.cluster_settings({"journal.sync": "true", **STALL_TOLERANT_SETTINGS})
# MailboxRecord.wrapped_pool_key: field 18, of 72 bytes.
WRAPPED_KEY_HEADER = b"\x92\x01\x48"
WRAPPED_KEY_SIZE = 72


def write_new_key(directory, text=None):
    path = directory / "encryption-key.new"
    path.touch(0o600)
    path.write_text(text or os.urandom(32).hex() + "\n")
    return path


def finish_rotation(cluster):
    (cluster.directory / "encryption-key.new").rename(cluster.directory / "encryption-key")


def read_wrapped_keys(cluster):
    """Return the wrapped keys in any slot of any mailbox disk."""
    return {part[:WRAPPED_KEY_SIZE] for path in cluster.directory.glob("*/*mailbox*.disk")
            for part in path.read_bytes().split(WRAPPED_KEY_HEADER)[1:]}


def is_pending(cluster):
    return any(pool["key_rotation_pending"] for pool in cluster.get_pools())


def start_writer(cluster, start_gateway):
    writer = VerifyingWriter(start_gateway(cluster.create_volume("data")).connect("data"))
    writer.start_load()
    writer.wait_for_progress()
    return writer


def restart_controllers(cluster):
    cluster.run_dev("kill", *CONTROLLERS)
    cluster.run_dev("start", *CONTROLLERS)


def test_rotation_under_load_leaves_only_the_new_key_usable(cluster, start_gateway):
    writer = start_writer(cluster, start_gateway)
    key_path = cluster.directory / "encryption-key"
    old_key, old_wrapped_keys = key_path.read_text(), read_wrapped_keys(cluster)
    assert len(old_wrapped_keys) == len(CONTROLLERS)
    epochs = [pool["epoch"] for pool in cluster.get_pools()]
    new_key = write_new_key(cluster.directory).read_text()
    administrator = create_operator(cluster, "administrator")
    for _ in range(2):
        assert "encryption-key.new" in administrator.run("key", "rotate").stdout
    assert [pool["epoch"] for pool in cluster.get_pools()] == epochs
    assert not read_wrapped_keys(cluster) & old_wrapped_keys
    assert "key rotation is unfinished" in cluster.run("status").stdout
    assert "wrapped the pool's key" in cluster.run("events", "--type", "protection").stdout

    # The partner has not restarted, and then both restart with the two files.
    wait_for_redundancy(cluster)
    cluster.run("rolling-restart")
    writer.wait_for_progress()
    finish_rotation(cluster)
    assert not is_pending(cluster)
    restart_controllers(cluster)
    writer.wait_for_progress()
    writer.stop_load()
    writer.verify_contents()

    key_path.write_text(old_key)
    restart_controllers(cluster)
    wait_until(lambda: all("does not unlock" in pool["reason"] for pool in cluster.get_pools()))
    key_path.write_text(new_key)
    restart_controllers(cluster)
    cluster.wait_for_pools(state="online")


@pytest.mark.parametrize("seed", range(3))
def test_rotation_survives_crashes_and_takeovers(cluster, start_gateway, seed):
    generator = random.Random(seed)
    writer = start_writer(cluster, start_gateway)
    for victims in generator.sample([CONTROLLERS[:1], CONTROLLERS, SHELVES[:1], ()], 4):
        wait_for_redundancy(cluster)
        write_new_key(cluster.directory)
        with subprocess.Popen(cluster.make_command("key", "rotate")) as rotation:
            time.sleep(generator.uniform(0, 0.1))  # The fault may come at any step.
            if victims:
                cluster.run_dev("kill", *victims)
                cluster.run_dev("start", *victims)
            else:
                rotation.kill()
                cluster.run("takeover", "pair0-b")
        writer.wait_for_progress()
        if rotation.returncode != 0:
            cluster.run("key", "rotate")
        finish_rotation(cluster)
        restart_controllers(cluster)
        writer.wait_for_progress()
        cluster.wait_for_pools(state="online")
    writer.stop_load()
    writer.verify_contents()


def test_rotation_changes_nothing_unless_every_node_is_ready(cluster):
    wrapped_keys = read_wrapped_keys(cluster)

    def check_refusal(expected_text):
        refusal = cluster.run("key", "rotate", "--timeout", "1s", expected_status=1)
        assert expected_text in refusal.stderr
        assert read_wrapped_keys(cluster) == wrapped_keys

    check_refusal("has a new key")
    write_new_key(cluster.directory, "short")
    check_refusal("fewer than 16 characters")
    write_new_key(cluster.directory).chmod(0o644)
    check_refusal("chmod 600")
    restart_controllers(cluster)  # They start despite the unusable file.
    wait_for_redundancy(cluster)
    write_new_key(cluster.directory).chmod(0o600)
    for node, expected_text in (("pair0-shelf2", "pair0-shelf2 is not up"), ("pair0-b", "pair0-b")):
        cluster.run_dev("kill", node)
        wait_until(lambda: cluster.get_node(node)["state"] != "up")
        check_refusal(expected_text)
        if node in SHELVES:
            cluster.run_dev("start", node)

    # pair0-b has its own directory of keys, without the new one.
    other_path = cluster.directory / "other.toml"
    (cluster.directory / "other-key").touch(0o600)
    (cluster.directory / "other-key").write_text((cluster.directory / "encryption-key").read_text())
    other_path.write_text(cluster.config_path.read_text().replace("encryption-key", "other-key"))
    view = dataclasses.replace(cluster, host_file=other_path)
    command = view.make_command("controller", "pair0-b")
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as partner:
        try:
            wait_for_redundancy(cluster)
            check_refusal("pair0-a and pair0-b have different new keys")
        finally:
            partner.kill()


def test_key_file_that_was_replaced_too_early_is_rotated_to_from_memory(cluster):
    write_new_key(cluster.directory)
    finish_rotation(cluster)
    wait_for_redundancy(cluster)
    assert "differs from the key" in cluster.run("rolling-restart", expected_status=1).stderr
    cluster.run("key", "rotate")
    restart_controllers(cluster)
    cluster.wait_for_pools(state="online")

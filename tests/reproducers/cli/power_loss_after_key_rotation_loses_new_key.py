"""`key rotate` makes every pool depend on a key file that no controller has synced.

Trigger: both controllers lose power after the rotation, before the kernel's writeback. A copy of a
mounted ext4 image stands for the file system of the key files after the power loss.
Effect: the new key file is empty or missing, and no pool opens.
--control syncs the file system before `key rotate`.
"""

import os
import secrets
import shutil
import subprocess

from harness.cluster import CONTROLLERS, WATCHDOGS
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.script_sites import read_volume, write_volume
from harness.waiting import poll_until


def mount_image(cluster, image_path, mount_point):
    subprocess.run(["mount", "-o", "loop", image_path, mount_point], check=True)
    cluster.resources.callback(subprocess.run, ["umount", "--lazy", mount_point],
                               stderr=subprocess.DEVNULL)


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pool_size="64M")
    data = os.urandom(4096)
    write_volume(cluster, cluster.create_volume("data", "4M"), data)
    key_directory = directory / "keys"
    key_directory.mkdir()
    image_path = directory / "keys.image"
    subprocess.run(["/usr/sbin/mkfs.ext4", "-q", image_path, "16M"], check=True)
    mount_image(cluster, image_path, key_directory)
    cluster.stop()
    shutil.copy(cluster.directory / "encryption-key", key_directory)
    cluster.edit_config('"encryption-key"', f'"{key_directory}/encryption-key"')
    subprocess.run(["sync", "--file-system", key_directory], check=True)
    cluster.run_dev("up")
    cluster.wait_for_pools(takeover_possible=True)

    new_key_path = key_directory / "encryption-key.new"
    new_key_path.touch(mode=0o600)
    new_key_path.write_text(secrets.token_hex(32) + "\n")
    if IS_CONTROL:
        subprocess.run(["sync", "--file-system", key_directory], check=True)
    print(cluster.run("key", "rotate").stdout)
    cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
    recovered_path = shutil.copy(image_path, directory / "recovered.image")
    subprocess.run(["umount", key_directory], check=True)
    mount_image(cluster, recovered_path, key_directory)
    print({path.name: path.stat().st_size for path in key_directory.glob("encryption-key*")})
    cluster.run_dev("start", *CONTROLLERS, *WATCHDOGS, expected_status=None)
    if not poll_until(lambda: cluster.get_pool()["state"] == "online", 20):
        return True, f"the pool is offline: {cluster.get_pool()['reason']}"
    return read_volume(cluster, "data", len(data)) != data, "the pool is online"


run_scenario(run_case)

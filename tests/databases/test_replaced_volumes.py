"""A kernel device whose volume changes while no gateway serves it."""

import pytest

from databases.guest_host import make_attach_command
from databases.test_block_devices import attach_device, cluster, guest, kill_gateway, stop_gateway
from harness.gateway import Gateway
from harness.guest_kernel import LINUX_6_1

__all__ = ["cluster", "guest"]

MEBIBYTE = 2**20


@pytest.mark.parametrize("kernel_package", [LINUX_6_1])
def test_mounted_device_is_not_resumed_on_other_contents(cluster, guest):
    def recreate_volume():
        cluster.run("volume", "delete", "records", "--force")
        cluster.create_volume("records")

    def recreate_volume_with_snapshot():
        recreate_volume()
        cluster.run("snapshot", "create", "records@empty")

    def restore_volume():
        cluster.run("snapshot", "restore", "records@empty", "--yes", "--force")
        cluster.run("volume", "unfence", "records", "administrator")

    def release_volume():
        cluster.run("volume", "release", "records")
        cluster.run("volume", "unfence", "records", "administrator")

    guest.run("modprobe nbd")
    for change_volume, expected_text in [(recreate_volume_with_snapshot, "is now volume"),
                                         (restore_volume, "restored from a snapshot"),
                                         (release_volume, "no longer a writer")]:
        gateway = attach_device(cluster, guest)
        guest.run("mkfs.ext4 -q -b 4096 /dev/nbd0; mount -t ext4 /dev/nbd0 /mnt; echo old >/mnt/a")
        kill_gateway(gateway)
        assert "--force" in cluster.run("volume", "delete", "records", expected_status=1).stderr
        change_volume()
        with Gateway(cluster, ["records"], "--read-only") as reader:
            handle = reader.connect("records")
            contents = handle.pread(MEBIBYTE, 0)
            for option in ("", "--force"):
                command = make_attach_command(cluster, f"records --device /dev/nbd0 {option}")
                assert expected_text in guest.run(command, expected_status=1)
            # Linux can leave a request undispatched during a disconnect, until the next one.
            guest.run("nbd-client -d /dev/nbd0; nbd-client -d /dev/nbd0; umount /mnt")
            assert handle.pread(MEBIBYTE, 0) == contents

    # A device that is not open has no cached data, and is attached anew.
    gateway = attach_device(cluster, guest)
    for _ in ("never opened", "closed"):
        kill_gateway(gateway)
        recreate_volume()
        gateway = attach_device(cluster, guest)
        guest.run("cmp -n 4096 /dev/nbd0 /dev/zero; echo writable >/dev/nbd0")
    assert "detached" in stop_gateway(gateway)

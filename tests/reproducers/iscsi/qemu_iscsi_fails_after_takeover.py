# Known issue: shows in every run.
"""A takeover is a short pause and never an error.

QEMU's own iSCSI initiator uses one portal. After a planned takeover, that controller is the
standby, and the guest's next write fails.

--control leaves the takeover out.
"""

import subprocess

from harness.iscsi_clients import IscsiHost
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, run_script, start_cluster


def check_write():
    with start_cluster(pool_size="512M", journal_size="32M") as cluster:
        cluster.wait_for_pools(takeover_possible=True)
        cluster.create_volume("data")
        host = IscsiHost.register(cluster, "db1", "data")
        qemu = subprocess.Popen(
            ["qemu-io", "--object", host.format_qemu_secret(), "--image-opts",
             host.format_qemu_options("data")],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        try:
            print("write 0 4k", file=qemu.stdin, flush=True)
            assert "wrote 4096" in qemu.stdout.readline()
            if not IS_CONTROL:
                cluster.run("takeover", "pair0-a", "--ignore-host-paths")
            qemu.communicate("write 4k 4k\n", PAUSE_LIMIT_SECONDS)
        except subprocess.TimeoutExpired:
            return True, f"the write has no reply after {PAUSE_LIMIT_SECONDS} s"
        finally:
            qemu.kill()
    return qemu.returncode != 0, f"qemu-io exited with {qemu.returncode}"


run_script(check_write)

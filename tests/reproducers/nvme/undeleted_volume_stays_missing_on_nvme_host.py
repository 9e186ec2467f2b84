# Known issue: shows in every run.
"""A volume that is deleted and undeleted while a controller is down never returns to a Linux host.

Trigger: the partner controller is down. The operator deletes a volume of a connected NVMe host by
mistake, and undeletes it 5 s later. The partner then restarts.

Effect: the host's device keeps only its dead path. When the partner returns, the
device disappears. Linux logs `duplicate IDs in subsystem` for both paths and never adds the volume,
while `host paths` shows two live paths. Only a manual `nvme ns-rescan` brings it back.

Cause: the undeleted volume has its old UUID under a new NSID. Linux refuses that while any path has
the old one, and a scan adds namespaces before it removes any. The target sends its event only once.

The host is Linux 6.1 in a guest. --control leaves the partner running.
"""

import time

from harness.cluster import Cluster
from harness.guest_downloads import download_guest_files
from harness.guest_kernel import LINUX_6_1
from harness.nvme_host import start_nvme_host
from harness.reproducer import IS_CONTROL, run_scenario
from harness.waiting import poll_until, wait_until

OBSERVATION_SECONDS = 30


def run_case(stack, directory):
    host = stack.enter_context(start_nvme_host(Cluster(directory), directory / "guest", LINUX_6_1))
    cluster, guest = host.cluster, host.guest
    host.register("--allow-nqn-alone")
    host.create_volume("data", size="8M")
    host.connect_all("--reconnect-delay=1 --ctrl-loss-tmo=-1")
    host.wait_for_device("data")
    uuid = cluster.run_json("nvme", "device", "data")["uuid"]

    if not IS_CONTROL:
        cluster.run_dev("kill", "pair0-b")
        time.sleep(2)
    cluster.run("volume", "delete", "data")
    time.sleep(5)
    if cluster.run("volume", "undelete", "data", expected_status=None).returncode != 0:
        return False, "the command was refused"
    time.sleep(5)
    if not IS_CONTROL:
        cluster.run_dev("start", "pair0-b")
        cluster.wait_for_pools(takeover_possible=True)
    wait_until(lambda: set(guest.run("cat /sys/class/nvme/*/state").split()) == {"live"},
               "the host has both paths")

    def has_optimized_path():
        script = f"""for path in $(grep -l {uuid} /sys/block/nvme*c*n*/uuid); do
                       cat $(dirname $path)/ana_state
                     done"""
        return "optimized" in guest.run(script, None).split()

    if poll_until(has_optimized_path, OBSERVATION_SECONDS, 1):
        return False, "the host has found the undeleted volume"
    print(guest.run("dmesg | grep duplicate", None) + cluster.run("host", "paths").stdout, end="")
    return True, (f"{OBSERVATION_SECONDS} s after both paths were live, the host's devices are "
                  f"{host.list_devices()}")


if __name__ == "__main__":
    download_guest_files()
    run_scenario(run_case)

# Known issue: shows in every run.
"""etcd can be replaced with an empty directory, one node at a time.

One of three members is stopped, its directory is emptied, and `pairstore etcd NAME` starts it.

--control keeps the directory.
"""

import shutil
import time

from control_plane_support import IS_CONTROL, run_script, start_cluster
from etcd_members_support import start_etcd_members


def run_case():
    with start_cluster() as cluster, start_etcd_members(cluster) as members:
        cluster.create_volume("records")
        members.kill_member("etcd2")
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / "etcd2")
        members.start_member("etcd2")
        time.sleep(6)
        if (status := members.processes["etcd2"].poll()) is not None:
            return True, (f"the member exits with {status}: "
                          f"{cluster.read_logs()['etcd2'].splitlines()[-1]}")
        members.kill_member("etcd1")
        time.sleep(3)
        result = cluster.run("volume", "create", "second", "--size", "1M", expected_status=None)
        return result.returncode != 0, (
            f"with another member down, `volume create` exits with {result.returncode}")


run_script(run_case)

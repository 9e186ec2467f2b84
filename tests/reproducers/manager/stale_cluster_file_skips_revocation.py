"""Once a revocation has returned with status 0, no request of the host starts.

A pair has been added through one manager, and the other manager's cluster file does not list it
yet. That manager knows from etcd that the pair is active. `host delete` through it exits with 0
without revoking the host in that pair, and marks the hosts as synchronized, so the other manager
does not correct that until its one-minute job.

--control: both managers have the current cluster file.
"""

import subprocess
import time

import nbd

from harness.api import ApiClient
from harness.cluster import BINARY
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def run_case():
    with start_cluster() as cluster:
        manager_table = '\n[[managers]]\nname = "manager2"\naddress = "127.0.0.1:9500"\n'
        old_text = cluster.config_path.read_text()
        cluster.run_dev("add-pair")
        second_file = cluster.directory / "manager2.toml"
        second_file.write_text(
            (cluster.config_path.read_text() if IS_CONTROL else old_text) + manager_table
        )
        cluster.create_volume("records", "1M", "pair1-a")
        host = register_host(cluster, "db1", "records")
        manager = subprocess.Popen(
            [BINARY, "--config", second_file, "manager", "manager2"], stderr=subprocess.DEVNULL
        )
        try:
            time.sleep(3)
            with Gateway(host, ["records"]) as gateway:
                handle = gateway.connect("records")
                handle.pwrite(bytes(4096), 0)
                api = ApiClient(cluster)
                api.address = "127.0.0.1:9500"
                try:
                    api.send_request("DELETE", "/v1/hosts/db1")
                except AssertionError as error:
                    return False, f"the manager does not report success: {error}"
                start_time = time.monotonic()
                write_count = 0
                try:
                    while time.monotonic() < start_time + 20:
                        handle.pwrite(bytes(4096), 0)
                        write_count += 1
                        time.sleep(0.5)
                except nbd.Error:
                    pass
                return (
                    write_count > 0,
                    (
                        f"the deleted host made {write_count} writes in the "
                        f"{time.monotonic() - start_time:.0f} s after status 200"
                    ),
                )
        finally:
            manager.kill()
            manager.wait()


run_script(run_case)

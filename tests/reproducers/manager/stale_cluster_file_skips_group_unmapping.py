"""A host that leaves its group keeps the volumes of a pair that the manager's file lacks.

Trigger: `host leave-group` fails with such a file, and is repeated with the corrected one.
Effect: The repetition exits with 0, and the host still writes the group's volume on that pair.
--control leaves the cluster file current.
"""

import time

from harness.cluster import get_output
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, run_script, start_cluster

VOLUME = "records"


def replace_cluster_file(cluster, text):
    path = cluster.config_path.with_suffix(".new")
    path.write_text(text)
    path.replace(cluster.config_path)
    time.sleep(2)


def run_case():
    with start_cluster(pool_size="64M") as cluster:
        old_text = cluster.config_path.read_text()
        cluster.run_dev("add-pair")
        new_text = cluster.config_path.read_text()
        cluster.create_volume(VOLUME, "4M", "pair1-a")
        host = register_host(cluster, "db1")
        register_host(cluster, "db2")
        for name in ("db1", "db2"):
            cluster.run("host", "set-group", name, "pharmacy")
        cluster.run("volume", "map", VOLUME, "pharmacy", "--host-group")

        try:
            replace_cluster_file(cluster, new_text if IS_CONTROL else old_text)
            result = cluster.run("host", "leave-group", "db1", expected_status=None)
            print(f"first attempt: status {result.returncode} {get_output(result)}")
        finally:
            replace_cluster_file(cluster, new_text)
        cluster.run("host", "leave-group", "db1")

        if "db1" not in [entry["name"] for entry in
                         cluster.run_json("volume", "show", VOLUME)["hosts"]]:
            return False, "db1 is unmapped"
        with Gateway(host, [VOLUME]) as gateway:
            gateway.connect(VOLUME).pwrite(b"x" * 4096, 0)
        return True, "host leave-group has succeeded, and db1 still writes the group's volume"


run_script(run_case)

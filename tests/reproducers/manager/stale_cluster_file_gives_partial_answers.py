"""A manager whose cluster file lacks an active pair gives partial answers as complete ones.

Trigger: pair1 is added, and the manager gets the earlier file back.
Effect: The listings exit with 0 without pair1, and `volume undelete` restores an older volume.
--control leaves the cluster file current.
"""

import json
import time

from harness.reproducer import IS_CONTROL, run_script, start_cluster


def replace_cluster_file(cluster, text):
    path = cluster.config_path.with_suffix(".new")
    path.write_text(text)
    path.replace(cluster.config_path)
    time.sleep(2)


def list_wrong_answers(cluster):
    for kind, expected_name in (("volume", "records"), ("snapshot", "daily")):
        result = cluster.run(kind, "list", "--json", expected_status=None)
        if result.returncode == 0 and expected_name not in [
                entry["name"] for entry in json.loads(result.stdout)[kind + "s"]]:
            yield f"{kind} list exits with 0 without '{expected_name}'"
    if cluster.run("volume", "undelete", "images", expected_status=None).returncode == 0:
        if cluster.run_json("volume", "show", "images")["size_bytes"] != 2 << 20:
            yield "volume undelete has restored the older volume"


def run_case():
    with start_cluster(pool_size="64M") as cluster:
        old_text = cluster.config_path.read_text()
        cluster.run_dev("add-pair")
        new_text = cluster.config_path.read_text()
        for size, controller in (("1M", "pair0-a"), ("2M", "pair1-a")):
            cluster.run("volume", "delete", cluster.create_volume("images", size, controller))
        cluster.create_volume("records", "1M", "pair1-a")
        cluster.run("snapshot", "create", "records@daily")
        try:
            replace_cluster_file(cluster, new_text if IS_CONTROL else old_text)
            wrong_answers = list(list_wrong_answers(cluster))
        finally:
            replace_cluster_file(cluster, new_text)
        return bool(wrong_answers), "; ".join(wrong_answers) or "no answer is wrong"


run_script(run_case)

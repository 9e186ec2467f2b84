"""`pair drain` moves the pair's own volumes, and fails if it cannot.

pair0 is given up with `pair remove`, and its volume is created again in pair1 for a restore from a
backup. pair0 is repaired and added again, so two pools have the name. `pair drain pair0` then moves
the volume of pair1 to pair2, leaves that of pair0 where it is, and exits with 0.

--control gives the new volume another name.
"""

from harness.pairs import delete_pair_from_cluster_file, list_pair_nodes
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def get_volume_pool(cluster, name):
    return cluster.run_json("volume", "show", name)["pool"]


def run_case():
    with start_cluster(pair_count=3, pool_size="64M") as cluster:
        cluster.create_volume("records", "4M", "pair0-a")
        nodes = list_pair_nodes("pair0")
        saved_config_path = cluster.directory / "cluster.saved"
        saved_config_path.write_text(cluster.config_path.read_text())
        cluster.run_dev("kill", *nodes)
        delete_pair_from_cluster_file(cluster, "pair0")
        cluster.run("pair", "remove", "pair0")
        new_name = cluster.create_volume("restored" if IS_CONTROL else "records", "4M", "pair1-a")

        saved_config_path.rename(cluster.config_path)
        cluster.run_dev("start", *reversed(nodes))
        cluster.wait_for_pools(state="online")
        cluster.run("pair", "add", "pair0", expected_status=0 if IS_CONTROL else None)
        previous_pool = get_volume_pool(cluster, new_name)
        result = cluster.run("pair", "drain", "pair0", expected_status=None)
        print(result.stdout + result.stderr)
        current_pool = get_volume_pool(cluster, new_name)
        volumes = cluster.run_json("volume", "list")["volumes"]
        remaining_names = [volume["name"] for volume in volumes
                           if volume["pool"].startswith("pair0-")]
        has_bug = current_pool != previous_pool or (result.returncode == 0 and remaining_names)
        return bool(has_bug), (
            f"`pair drain pair0` exits with {result.returncode} and leaves {remaining_names}; "
            f"the volume of {previous_pool} is in {current_pool}")


run_script(run_case)

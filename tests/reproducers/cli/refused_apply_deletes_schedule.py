"""`apply` deletes a schedule whose replacement the pool refuses.

Trigger: The file gives the schedule a lock above `protection.max_lock`.
Effect: The volume gets no further snapshots.
--control uses a lock of 30 days.
"""

from harness.cluster import get_output
from harness.reproducer import IS_CONTROL, run_script, start_cluster

MANIFEST = """
[[volumes]]
name = "data"
size = "4M"

[[schedules]]
name = "hourly"
volumes = ["data"]
every = "1h"
keep = 48
lock = "{lock}"
"""


def run_case():
    with start_cluster(pool_size="64M") as cluster:
        path = cluster.directory / "manifest.toml"
        path.write_text(MANIFEST.format(lock="2d"))
        cluster.run("apply", "-f", path)
        path.write_text(MANIFEST.format(lock="30d" if IS_CONTROL else "120d"))
        for options in (["--dry-run"], [], []):
            result = cluster.run("apply", "-f", path, *options, expected_status=None)
            print(f"apply {' '.join(options)}: status {result.returncode}\n{get_output(result)}")
        names = [entry["name"] for entry in cluster.run_json("schedule", "list")["schedules"]]
        return not names, f"the schedules are {names}"


run_script(run_case)

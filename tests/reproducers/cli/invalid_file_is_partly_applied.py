"""`apply` makes some changes of an invalid file.

Trigger: The file grows a volume, and gives a new one an unknown controller. With --weight, the new
one has a weight above 10000.
Effect: --dry-run exits with 0, and `apply` grows the first volume before it fails.
--control names an unknown host instead.
"""

import sys

from harness.cluster import get_output
from harness.reproducer import IS_CONTROL, run_script, start_cluster

MANIFEST = """
[[volumes]]
name = "first"
size = "8M"

[[volumes]]
name = "second"
size = "4M"
"""


def run_case():
    line = "weight = 20000" if "--weight" in sys.argv else 'controller = "pair9-a"'
    with start_cluster(pool_size="64M") as cluster:
        cluster.create_volume("first", "4M")
        path = cluster.directory / "manifest.toml"
        path.write_text(MANIFEST + ('mappings = [{ host = "db9" }]' if IS_CONTROL else line))
        for options in (["--dry-run"], []):
            result = cluster.run("apply", "-f", path, *options, expected_status=None)
            print(f"apply {' '.join(options)}: status {result.returncode}\n{get_output(result)}")
        size_bytes = cluster.run_json("volume", "show", "first")["size_bytes"]
        return size_bytes != 4 << 20, f"the first volume has {size_bytes} bytes"


run_script(run_case)

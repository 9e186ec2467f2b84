"""`apply` fences a writer that has the volume read-write in both the old and the new file.

Promise: "A host that keeps a volume is not fenced, even if it now has it through another group or
by name" (docs/apply.md).
Trigger: The new file moves db1 into the group `reports`, and changes that group's mapping from
read-only to read-write.
Effect: `apply` exits with 0, and the running gateway gets EPERM.
Cause: The plan changes the host's group first, which gives it the group's former read-only option.
--control has a read-write mapping of `reports` in the old file too.
"""

import nbd

from harness.cluster import get_output
from harness.gateway import Gateway
from harness.hosts import get_host_view
from harness.reproducer import IS_CONTROL, run_script, start_cluster

MANIFEST = """
[[hosts]]
name = "db1"
group = "{group}"

[[hosts]]
name = "db2"
group = "reports"

[[volumes]]
name = "data"
size = "4M"
mappings = [{mappings}]
"""


def run_case():
    with start_cluster(pool_size="64M") as cluster:
        path = cluster.directory / "manifest.toml"
        option = "" if IS_CONTROL else ", read_only = true"
        path.write_text(MANIFEST.format(
            group="", mappings=f'{{ host = "db1" }}, {{ host_group = "reports"{option} }}'))
        cluster.run("apply", "-f", path)
        host = get_host_view(cluster, "db1")
        cluster.run("host", "export", "db1", "--output", host.host_file)
        with Gateway(host, ["data"]) as gateway:
            handle = gateway.connect("data")
            handle.pwrite(b"1" * 4096, 0)
            path.write_text(MANIFEST.format(group="reports", mappings='{ host_group = "reports" }'))
            print(get_output(cluster.run("apply", "-f", path)))
            try:
                handle.pwrite(b"2" * 4096, 0)
            except nbd.Error as error:
                return True, f"apply exited with 0, and the next write: {error}"
        return False, "the host keeps writing"


run_script(run_case)

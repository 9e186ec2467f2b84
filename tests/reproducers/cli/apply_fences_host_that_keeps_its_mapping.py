"""`apply` fences a host that has the volume in both the old and the new file.

Trigger: The file renames the host's group. With --direct, it maps the volume to the host by name.
Effect: `apply` unmaps the volume and maps it again, so the running gateway gets EPERM.
--control adds a label instead.
"""

import sys

import nbd

from harness.cluster import get_output
from harness.gateway import Gateway
from harness.hosts import get_host_view
from harness.reproducer import IS_CONTROL, run_script, start_cluster

MANIFEST = """
[[hosts]]
name = "db1"
group = "{group}"
labels = {{ site = "{site}" }}

[[volumes]]
name = "data"
size = "4M"
mappings = [{{ {mapping} }}]
"""


def run_case():
    with start_cluster(pool_size="64M") as cluster:
        path = cluster.directory / "manifest.toml"
        values = {"group": "pharmacy", "mapping": 'host_group = "pharmacy"', "site": "east"}
        path.write_text(MANIFEST.format(**values))
        cluster.run("apply", "-f", path)
        host = get_host_view(cluster, "db1")
        cluster.run("host", "export", "db1", "--output", host.host_file)
        if IS_CONTROL:
            values["site"] = "west"
        elif "--direct" in sys.argv:
            values.update(group="", mapping='host = "db1"')
        else:
            values.update(group="pharmacy-east", mapping='host_group = "pharmacy-east"')
        with Gateway(host, ["data"]) as gateway:
            handle = gateway.connect("data")
            handle.pwrite(b"1" * 4096, 0)
            path.write_text(MANIFEST.format(**values))
            result = cluster.run("apply", "-f", path, expected_status=None)
            print(get_output(result))
            try:
                handle.pwrite(b"2" * 4096, 0)
            except nbd.Error as error:
                return True, f"apply exited with {result.returncode}, and the next write: {error}"
        return False, "the host keeps writing"


run_script(run_case)

"""Of concurrent creations of one name at most one succeeds, also without managers.

With a cluster file that has no managers, six `host create` commands for one name run at once.
Several exit with 0 and write a host file, and all of those files but one are invalid.

--control: the cluster file has its manager.
"""

import dataclasses
from concurrent.futures import ThreadPoolExecutor

from harness.reproducer import IS_CONTROL, run_script, start_cluster

COMMAND_COUNT = 6
ROUND_COUNT = 40


def run_case():
    with start_cluster() as cluster, ThreadPoolExecutor(COMMAND_COUNT) as executor:
        path = cluster.directory / "direct.toml"
        path.write_text(
            "\n\n".join(
                table
                for table in cluster.config_path.read_text().split("\n\n")
                if IS_CONTROL or not table.startswith(("[[managers]]", "[[etcd]]"))
            )
        )
        operator = dataclasses.replace(cluster, host_file=path)
        for name in (f"db{index}" for index in range(ROUND_COUNT)):
            commands = [
                executor.submit(
                    operator.run,
                    "host",
                    "create",
                    name,
                    "--output",
                    cluster.directory / f"{name}-{index}.toml",
                    expected_status=None,
                )
                for index in range(COMMAND_COUNT)
            ]
            success_count = sum(command.result().returncode == 0 for command in commands)
            if success_count > 1:
                return True, f"{success_count} concurrent creations of host '{name}' succeeded"
        return False, f"at most one creation succeeded in each of {ROUND_COUNT} rounds"


run_script(run_case)

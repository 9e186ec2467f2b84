"""A pool's owner records every change of mappings, claims and fences.

A volume that is mapped to db1 moves to another pair. db1 can then use it there, but no audit record
of that pair names the volume and the host.

--control maps the volume after the move.
"""

import time

from harness.reproducer import IS_CONTROL, run_script, start_cluster


def run_case():
    with start_cluster(pair_count=2) as cluster:
        cluster.run("host", "create", "db1", "--output", cluster.directory / "db1.toml")
        cluster.create_volume("records", "1M")
        commands = [("volume", "map", "records", "db1"),
                    ("volume", "move", "records", "--to", "pair1-a")]
        for command in reversed(commands) if IS_CONTROL else commands:
            cluster.run(*command)
        time.sleep(2)
        lines = (cluster.directory / "pair1-a" / "audit.log").read_text().splitlines()
        count = sum("records" in line and "db1" in line for line in lines)
        return count == 0, f"{count} audit records of pair1-a name the volume and its host"


run_script(run_case)

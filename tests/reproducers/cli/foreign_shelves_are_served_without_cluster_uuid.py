"""A read returns the latest acknowledged write, and disks of another installation are never
written.

Case: two installations have the same names and key file, and their cluster files have no `uuid`,
like the example in docs/configuration.md. Two shelves of the first get the directories of the
second. pair0-a starts with an empty directory, and pair0-b starts 5 s later. The third shelf is the
installation's own and is running. The pool serves the other installation's volume.

--control keeps the `uuid` in both cluster files.
"""

import re
import shutil
import time
from pathlib import Path

from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS, Cluster
from harness.gateway import Gateway
from harness.log_damage import (OWNER, PARTNER, VOLUME, WRITE_OFFSET, check_acknowledged_write,
                                copy_path)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE

PAIR_NODES = (*SHELVES, *CONTROLLERS, *WATCHDOGS)


def create_installation(template, directory, data):
    """Create pools from the cluster file of template, write data, and stop the pair."""
    shutil.copytree(
        template.directory,
        directory,
        ignore=shutil.ignore_patterns(*PAIR_NODES, "etcd", "run", "log", "manager*"),
    )
    cluster = Cluster(directory)
    text = re.sub(
        r"(?ms)^\[\[(managers|etcd)\]\].*?\n\n", "", cluster.config_path.read_text() + "\n\n"
    )
    uuid_line = f'uuid = "{Path("/proc/sys/kernel/random/uuid").read_text().strip()}"'
    cluster.config_path.write_text(re.sub(r"(?m)^uuid = .*", uuid_line if IS_CONTROL else "", text))
    with cluster:
        cluster.run_dev("start", *PAIR_NODES)
        cluster.run("pool", "create", "pair0")
        cluster.wait_for_pools(takeover_possible=True)
        cluster.create_volume(VOLUME, "4M")
        with Gateway(cluster, [VOLUME]) as gateway:
            gateway.connect(VOLUME).pwrite(data, WRITE_OFFSET)
        time.sleep(2)
        cluster.run_dev("pause", *WATCHDOGS, *CONTROLLERS)
        cluster.run_dev("kill", *reversed(PAIR_NODES))
    return cluster


def run_case():
    with start_manual_cluster() as template:
        template.stop()
        own_data = b"own " * (BLOCK_SIZE // 4)
        own = create_installation(template, template.directory.with_name("own"), own_data)
        foreign = create_installation(
            template, template.directory.with_name("foreign"), b"FRGN" * (BLOCK_SIZE // 4)
        )
        for shelf in SHELVES[:2]:
            copy_path(foreign.directory / shelf, own.directory / shelf)
        shutil.rmtree(own.directory / OWNER)
        with own:
            own.run_dev("start", *SHELVES, OWNER, WATCHDOGS[0])
            time.sleep(5)
            own.run_dev("start", PARTNER, WATCHDOGS[1])
            time.sleep(3)
            return check_acknowledged_write(own, own_data, timeout_seconds=5)


run_script(run_case)

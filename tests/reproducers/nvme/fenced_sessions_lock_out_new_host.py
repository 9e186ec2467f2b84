# Extended: it takes minutes.
"""Each takeover leaks one session per NVMe host, until no new host can connect.

250 NVMe hosts, half of the limit, stay connected through 17 takeovers and givebacks. Each of them
has one live session. Their fenced sessions remain for session.expiry, and every takeover restarts
that timer.

Expected: a further host can connect and read, because 251 sessions are far below the limit of
8,192. With --control there are 2 takeovers and givebacks.
"""

import contextlib
import resource
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import CONTROLLERS
from harness.nvme_initiator import SUCCESS, NvmeInitiator, NvmePath, get_namespace_id
from harness.reproducer import IS_CONTROL, Verdict, run_scenario, start_cluster

HOST_COUNT = 250
CYCLE_COUNT = 2 if IS_CONTROL else 17


def run(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with start_cluster(directory=directory, pool_size="512M",
                       journal_size="32M") as cluster, ThreadPoolExecutor(4) as executor:
        cluster.create_volume("data")
        namespace_id = get_namespace_id(cluster, "data")

        def connect_host(name: str) -> list[NvmePath]:
            host = NvmeInitiator(cluster, name, "data")
            return [host.connect_path(controller) for controller in CONTROLLERS]

        hosts = list(executor.map(connect_host, (f"db{index}" for index in range(HOST_COUNT))))
        for _ in range(CYCLE_COUNT):
            for command, owner_index in (("takeover", 1), ("giveback", 0)):
                cluster.run(command, "pair0-a")
                for paths in hosts:
                    assert paths[owner_index].read_sector(namespace_id).status == SUCCESS

        new_host = NvmeInitiator(cluster, "new", "data")
        for _ in range(5):
            try:
                status = new_host.connect_path_once("pair0-a").read_sector(namespace_id).status
                return status != SUCCESS, f"the new host's read has status {status:#x}"
            except ConnectionError:
                continue
        reason = [
            line
            for line in cluster.read_logs()["pair0-a"].splitlines()
            if "association of host new" in line
        ][-1].partition('"message":')[2]
        return True, f"all 5 associations of host {HOST_COUNT + 1} were closed: {reason}"


run_scenario(run)

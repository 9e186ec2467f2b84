"""A second instance of a node is refused.

Three etcd members run. `pairstore etcd etcd2` is started by mistake where the directory of etcd2 is
empty, as on another machine; a mount namespace simulates that. It removes the running etcd2 from
the cluster, and that process exits.

--control starts the second instance with the member's own directory.
"""

import subprocess

from harness.etcd_members import start_etcd_members
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until

EXIT_TIMEOUT_SECONDS = 5


def run_case():
    with start_cluster() as cluster, start_etcd_members(cluster) as members:
        wait_until(lambda: "ready to serve client requests" in cluster.read_logs()["etcd2"],
                   "the member serves")
        prefix = [] if IS_CONTROL else [
            "unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"',
            cluster.directory / "etcd2"]
        members.processes["second"] = subprocess.Popen(
            cluster.with_prefix(prefix).make_command("etcd", "etcd2"), stderr=subprocess.DEVNULL)
        wait_until(lambda: any(process.poll() is not None
                               for process in members.processes.values()), "an instance exits")
        try:
            members.processes["etcd2"].wait(EXIT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            return False, "the second instance has exited, and the first still runs"
        lines = [line for line in cluster.read_logs()["etcd2"].splitlines() if "removed" in line]
        return True, f"the running member has exited: {lines[-1:]}"


run_script(run_case)

"""A storage failure must pause a host for at most 15 s.

One NVMe host loses its path to the owner, and keeps the one to the partner. Its write waits for
over 15 s. With --two-hosts, a second host reaches only the owner, and the write is never executed.
--control cuts no path.
"""

import subprocess
import sys
import threading
import time

from harness.nvme_initiator import SUCCESS, NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, run_script, start_cluster

OBSERVATION_SECONDS = 45


def cut_path(source, address):
    port = address.split(":")[1]
    rules = (
        "add table ip cut\nadd chain ip cut input { type filter hook input priority 0; }\n"
        f"add rule ip cut input ip saddr {source} tcp dport {port} drop\n"
        f"add rule ip cut input ip daddr {source} tcp sport {port} drop\n"
    )
    subprocess.run(["/usr/sbin/nft", "-f", "-"], input=rules, text=True, check=True)


class Host:
    def __init__(self, cluster, name, source):
        cluster.create_volume(name)
        self.source, self.initiator = source, NvmeInitiator(cluster, name, name)
        self.namespace_id = get_namespace_id(cluster, name)
        self.paths = [
            self.initiator.connect_path(controller, source_host=source, keep_alive_timeout_ms=1000)
            for controller in ("pair0-a", "pair0-b")
        ]
        self.last_write_time, self.longest_pause = time.monotonic(), 0.0
        for path in self.paths:
            threading.Thread(target=self.use_path, args=(path,), daemon=True).start()

    def use_path(self, path):
        try:
            while True:
                path._execute_admin_command(0x18)  # Keep Alive
                if path.write_sector(self.namespace_id, b"x") == SUCCESS:
                    self.longest_pause, self.last_write_time = (
                        self.get_longest_pause(),
                        time.monotonic(),
                    )
                time.sleep(0.05)
        except (OSError, AssertionError):
            pass

    def get_longest_pause(self):
        return max(self.longest_pause, time.monotonic() - self.last_write_time)


def check_pause():
    with start_cluster(pool_size="512M", journal_size="32M") as cluster:
        first, second = Host(cluster, "first", "127.0.0.2"), Host(cluster, "second", "127.0.0.3")
        time.sleep(2)
        if not IS_CONTROL:
            if "--two-hosts" in sys.argv:
                cut_path(second.source, second.initiator.get_address("pair0-b"))
            cut_path(first.source, first.initiator.get_address("pair0-a"))
        cut_time = time.monotonic()
        while (
            first.last_write_time < cut_time + 2
            and time.monotonic() < cut_time + OBSERVATION_SECONDS
        ):
            time.sleep(0.1)
        pause, has_resumed = first.get_longest_pause(), first.last_write_time > cut_time + 2
    return (
        pause > PAUSE_LIMIT_SECONDS,
        (
            f"the host's writes paused for {pause:.1f} s, and"
            f" {'resumed' if has_resumed else 'did not resume'}"
        ),
    )


run_script(check_pause)

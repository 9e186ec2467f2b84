"""With an instance_name, a new process fences an old one that still runs.

The old process has written `data`, and is then cut off from that volume's pair. The new one, with
the same instance_name, writes `data` and `log`, which is in another pair. The old process then
opens and writes `log` for the first time, and its successor fails.
--control does not cut the old process off.
"""

import tomllib

from harness.hosts import register_host
from harness.packet_filter import set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ISOLATED_GROUP_ID, LibraryProcess, make_isolatable_view

INSTANCE_NAME = "pharmacy-db-1"


def isolate_from_first_pair(cluster):
    controllers = tomllib.loads(cluster.config_path.read_text())["pairs"][0]["controllers"]
    ports = [int(controller["address"].rsplit(":", 1)[1]) for controller in controllers]
    set_packet_filter(*(f"meta skgid {ISOLATED_GROUP_ID} tcp dport {port}-{port + 1} drop"
                        for port in ports))


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, "--pairs", "2", pool_size="128M")
    cluster.create_volume("data", "4M", "pair0-a")
    cluster.create_volume("log", "4M", "pair1-a")
    host = register_host(cluster, "db1", "data", "log")
    old = LibraryProcess(stack, directory, make_isolatable_view(host), INSTANCE_NAME)
    old.open_and_write("data", "O")
    if not IS_CONTROL:
        isolate_from_first_pair(cluster)
    new = LibraryProcess(stack, directory, host, INSTANCE_NAME)
    new.open_and_write("data", "N").open_and_write("log", "N")
    if (old_reply := old.execute_command("open", "log")) == "ok":
        old_reply = old.execute_command("write", "O")
    new_reply = new.execute_command("write", "N")
    return old_reply == "ok" or new_reply != "ok", (
        f"writes to `log`: the fenced process gets {old_reply!r}, its successor gets {new_reply!r}")


run_scenario(run_case)

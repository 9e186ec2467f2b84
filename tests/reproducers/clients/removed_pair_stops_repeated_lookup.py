# Known issue: shows in every run.
"""`attach` and `open_volume` wait for a takeover, also if the host file lists a removed pair.

A host's volume moves to a pair that was added after `host create`, and the host file's pair is
removed and stopped. The owner's machine then freezes, so one lookup fails. Both clients wait 15 s
for the removed pools and fail, without another lookup after the takeover.
--control leaves the removed pair running.
"""

import time

from harness.client_processes import start_gateway, stop_gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess

OWNER, PARTNER = "pair1-a", "pair1-b"
# With the adaptive timeouts, an idle machine's takeover can end within the lookup's 300 ms.
SETTINGS = {"detection.peer_timeout": "3s", "watchdog.hang_timeout": "3s"}


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pool_size="128M", settings=SETTINGS)
    cluster.create_volume("records", "4M")
    host = register_host(cluster, "db1", "records")
    cluster.run_dev("add-pair")
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("volume", "move", "records", "--to", OWNER)
    cluster.run("pair", "drain", "pair0")
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("pair", "remove", "pair0")
    if not IS_CONTROL:
        cluster.run_dev("kill", "pair0-a-watchdog", "pair0-b-watchdog", "pair0-a", "pair0-b")
    socket_path = directory / "records.sock"
    stop_gateway(start_gateway(stack, host, "records", socket_path))
    library = LibraryProcess(stack, directory, host)

    cluster.run_dev("pause", f"{OWNER}-watchdog", OWNER)
    start_time = time.monotonic()
    library.process.stdin.write("open records\n")
    try:
        start_gateway(stack, host, "records", socket_path)
        attach_result = "ok"
    except RuntimeError as error:
        attach_result = str(error).splitlines()[-1]
    open_result = library.process.stdout.readline().strip()
    elapsed_seconds = time.monotonic() - start_time
    cluster.wait_for_pools(OWNER, current_owner=PARTNER, state="online")
    return (attach_result, open_result) != ("ok", "ok"), (
        f"after {elapsed_seconds:.1f} s\nattach: {attach_result}\nopen_volume: {open_result}")


run_scenario(run_case)

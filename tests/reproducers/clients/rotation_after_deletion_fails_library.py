# Known issue: shows in every run.
"""A library process survives a rotation with an overlap, also while it has no volume.

The process has used a scratch volume, which is deleted. The credential is rotated with an overlap,
and the process then writes `records` in another pool. It is paused for longer than session.expiry,
and writes again. Its next open_volume in the first pool reports a revocation, and all its requests
fail from then on.
--control leaves the rotation out.
"""

import signal
import time

from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess

EXPIRY_SECONDS = 3
LOCATION_CHECK_SECONDS = 5


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings={"session.expiry": f"{EXPIRY_SECONDS}s"})
    cluster.create_volume("scratch", "4M", "pair0-a")
    cluster.create_volume("archive", "4M", "pair0-a")
    cluster.create_volume("records", "4M", "pair0-b")
    host = register_host(cluster, "db1", "scratch", "archive", "records")
    library = LibraryProcess(stack, directory, host).open_and_write("scratch", "A")
    cluster.run("volume", "delete", "scratch", "--force")
    time.sleep(LOCATION_CHECK_SECONDS + 1)  # The check that finds no volume is the last one.
    if not IS_CONTROL:
        new_path = directory / "db1.toml"
        cluster.run("host", "rotate", "db1", "--overlap", "manual", "--output", new_path)
        new_path.replace(host.host_file)
        cluster.run("host", "finish-rotation", "db1")
    library.open_and_write("records", "B")
    time.sleep(1)  # The first pool's client reconnects with the new credential.
    library.process.send_signal(signal.SIGSTOP)
    time.sleep(3 * EXPIRY_SECONDS)
    library.process.send_signal(signal.SIGCONT)
    assert library.execute_command("write", "C") == "ok"
    open_result = library.execute_command("open", "archive")
    write_result = library.execute_command("write", "D")
    return (open_result, write_result) != ("ok", "ok"), (
        f"open_volume: {open_result}\nthe next write: {write_result}")


run_scenario(run_case)

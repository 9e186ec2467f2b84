"""A second instance of a controller waits for the directory's lock while the journal shrinks.

It has read the journal's size before it had the lock, and extends the new file to an old region.
The controller then refuses to start with any other journal_size, so every further resize fails.
A watchdog and an operator that both start a dead controller leave such an instance.
--control starts none.
"""

import signal
import subprocess
from pathlib import Path

from harness.client_processes import start_process
from harness.reproducer import IS_CONTROL, run_scenario, start_cluster
from harness.waiting import wait_until

CONTROLLER = "pair0-a"


def resize_journal(cluster, size):
    cluster.edit_config(r"^journal_size = .*", f'journal_size = "{size}"')
    return cluster.run("pair", "resize-journal", "pair0", expected_status=None)


def has_opened_directory(process, directory):
    return any(path.resolve().is_relative_to(directory)
               for path in Path(f"/proc/{process.pid}/fd").iterdir())


def check_second_resize(stack, directory):
    cluster = stack.enter_context(start_cluster(directory=directory, journal_size="64M"))
    if not IS_CONTROL:
        instance = start_process(stack, cluster.make_command("controller", CONTROLLER),
                                 stderr=subprocess.DEVNULL)
        wait_until(lambda: has_opened_directory(instance, cluster.directory / CONTROLLER),
                   "the second instance waits for the lock", interval=0.01)
        instance.send_signal(signal.SIGSTOP)
    assert resize_journal(cluster, "8M").returncode == 0
    cluster.run_dev("kill", f"{CONTROLLER}-watchdog", CONTROLLER)
    if not IS_CONTROL:
        instance.send_signal(signal.SIGCONT)
        wait_until(lambda: instance.poll() is not None
                   or cluster.get_node(CONTROLLER)["state"] == "up", "it exits or serves")
        instance.kill()
        instance.wait()
    cluster.run_dev("start", CONTROLLER, f"{CONTROLLER}-watchdog")
    cluster.wait_for_pools(mirror_state="in_sync", takeover_possible=True)
    result = resize_journal(cluster, "24M")
    return result.returncode != 0, result.stderr.splitlines()[-1]


run_scenario(check_second_resize)

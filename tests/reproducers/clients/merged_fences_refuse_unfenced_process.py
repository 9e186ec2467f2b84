# Known issue: shows in some runs.
"""A process that was never fenced can write a volume of its host.

A library process writes 'other', and is paused until its session has expired. Other machines of
its host then fence each other 34 times on 'records', and `volume unfence` lifts those fences. The
next attach merges the older ones, and the pool then refuses to open 'records' for the process.
--control has four fences.
"""

import signal

from harness.client_processes import start_gateway, stop_gateway
from harness.hosts import register_host
from harness.machines import make_machine
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess

FENCE_COUNT = 4 if IS_CONTROL else 34


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings={"session.expiry": '"2s"'})
    host = register_host(cluster, "db1", *(cluster.create_volume(name, "4M", controller="pair0-a")
                                           for name in ("records", "other")))
    client = LibraryProcess(stack, directory, host).open_and_write("other", "1")
    cluster.run_dev("kill", "manager")  # It keeps a session of its own.
    client.process.send_signal(signal.SIGSTOP)
    cluster.wait_for_pools("pair0-a", session_count=0)
    cluster.run_dev("start", "manager")
    for index in range(FENCE_COUNT + 1):
        gateway = start_gateway(stack, make_machine(host, f"machine{index}"), "records",
                                directory / f"{index}.sock", "--force")
        gateway.kill() if index < FENCE_COUNT else stop_gateway(gateway)
    cluster.run("volume", "unfence", "records", "db1")
    stop_gateway(start_gateway(stack, make_machine(host, "last"), "records",
                               directory / "last.sock"))
    client.process.send_signal(signal.SIGCONT)
    replies = [client.execute_command("open", "records"), client.execute_command("write", "2")]
    return replies != ["ok", "ok"], f"its open and its write returned {replies}"


run_scenario(run_case)

# Known issue: shows in every run.
"""Repeating an interrupted `pair resize-journal` leaves a pool offline for the whole --timeout.

Trigger: the pools need some seconds to checkpoint their journals. A command with a token is
interrupted during that pause, and repeated at once.
Effect: a request of the first command goes on, and seals a pool, which goes offline. The second
command has begun its rolling restart again. It waits for the other pool's handover until its
--timeout, and exits with 1. The sealed pool stays offline.
Cause: the manager keeps relaying the request of a client that has disconnected
(src/manager/routes/relay_routes.cc). has_resized_pool() in src/manager/admin/journal_resize.cc
decides only once, and takes a pool that is emptying its journal for a redundant one.
--secret uses the cluster secret instead of a token, with which the bug does not show.
--control does not interrupt the first command.
"""

import os
import signal
import subprocess
import sys
import time

from harness.client_processes import start_process
from harness.cluster import SHELVES
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.tokens import create_operator
from harness.units import MIB

COMMAND = ("pair", "resize-journal", "pair0", "--timeout", "60s")
BACKLOGS_MIB = {"pair0-a": 24, "pair0-b": 5}


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pool_size="128M", journal_size="128M")
    handles = {}
    for name in BACKLOGS_MIB:
        gateway = stack.enter_context(Gateway(cluster, [cluster.create_volume(name, "32M", name)]))
        handles[name] = gateway.connect(name)
    cluster.edit_config("^journal_size = .*", 'journal_size = "160M"')
    view = cluster if "--secret" in sys.argv else create_operator(cluster, "administrator")
    command = start_process(stack, view.make_command(*COMMAND), stderr=subprocess.PIPE, text=True)
    assert any("restarting pair0-shelf2" in line for line in command.stderr)
    # The suspension only places the hosts' writes between the restarts and the pause.
    command.send_signal(signal.SIGSTOP)
    time.sleep(3)
    cluster.run_dev("throttle", *SHELVES, "--rate", "1M")
    time.sleep(1)
    for name, backlog_mib in BACKLOGS_MIB.items():
        for index in range(backlog_mib):
            handles[name].pwrite(os.urandom(MIB), index * MIB)
    command.send_signal(signal.SIGCONT)
    assert any("pausing the hosts" in line for line in command.stderr)
    if not IS_CONTROL:
        time.sleep(1)
        command.send_signal(signal.SIGINT)
        command.wait()
        command = start_process(stack, view.make_command(*COMMAND), stderr=subprocess.PIPE,
                                text=True)
    print(command.stderr.read())
    exit_status = command.wait()
    time.sleep(15)
    states = {pool["name"]: pool["state"] for pool in cluster.get_pools()}
    return "offline" in states.values(), f"15 s after exit status {exit_status}: {states}"


run_scenario(run_case)

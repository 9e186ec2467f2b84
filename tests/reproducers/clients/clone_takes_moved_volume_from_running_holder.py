"""Another boot is refused while the holder is reachable, and the claim moves with a volume.

The holder's gateway runs and reaches both pools, and its client is idle for a few seconds. A clone
of its machine (same machine ID and host file, another boot ID) repeats `attach` every second, as
pairstore-device@.service does, and is refused. Then the volume moves to the other pool.
--control leaves the move out.
"""

import subprocess
import threading
import time

import nbd

from harness.client_processes import connect_nbd, is_listening, make_block, start_gateway
from harness.hosts import register_host
from harness.machines import make_machine
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

ATTEMPT_COUNT = 4


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    host = register_host(cluster, "db1", "records")
    start_gateway(stack, make_machine(host, "db1"), "records", directory / "holder.sock")
    client = connect_nbd(directory / "holder.sock", "records")
    client.pwrite(make_block("holder"), 0)
    time.sleep(11)  # The pools must have served for longer than the replacement timeout of 10 s.

    clone = make_machine(host, "db1")
    is_stopped = threading.Event()
    errors = []

    def repeat_attach():
        while not is_stopped.wait(1):
            process = subprocess.Popen(
                clone.make_command("attach", "records", "--socket", directory / "clone.sock"),
                stderr=subprocess.PIPE,
                text=True,
            )
            while process.poll() is None and not is_stopped.wait(0.02):
                pass
            process.kill()
            errors.append(process.communicate()[1].strip())

    thread = threading.Thread(target=repeat_attach)
    thread.start()
    stack.callback(thread.join)
    stack.callback(is_stopped.set)
    time.sleep(4)
    assert errors and not is_listening(directory / "clone.sock"), errors
    print("before the move, the clone gets:", errors[0])

    for index in range(ATTEMPT_COUNT):
        if not IS_CONTROL:
            cluster.run("volume", "move", "records", "--to", ("pair0-b", "pair0-a")[index % 2])
        time.sleep(6)
        try:
            client.pwrite(make_block("holder"), 0)
        except nbd.Error as error:
            print(
                "\n".join(
                    line for line in cluster.run("events").stdout.splitlines() if "writer" in line
                )
            )
            return (
                True,
                (
                    f"after move {index + 1}, the clone has the volume: "
                    f"{is_listening(directory / 'clone.sock')}; the holder's write failed: {error}"
                ),
            )
    return False, f"the holder still writes, and the clone was refused {len(errors)} times"


run_scenario(run_case)

"""A log reader that stalls blocks neither I/O nor a restart.

The standard error of pair0-a and of the gateway is a full pipe, as when the system journal hangs.
I/O must continue, `rolling-restart` must leave both controllers running, and SIGTERM must end the
gateway. With --control, the pipe is read.
"""

import contextlib
import os
import threading
import time

from harness.cluster import get_output
from harness.generated_site import run_site_script
from harness.pause_writers import OverwritingWriter
from harness.reproducer import IS_CONTROL
from harness.waiting import poll_until


def check_case(site):
    site.generate_config().start_nodes()
    site.create_volume("data")
    read_end, write_end = os.pipe()
    is_stalled = threading.Event()

    def read_log_lines():
        while not is_stalled.is_set():
            os.read(read_end, 65536)

    threading.Thread(target=read_log_lines, daemon=True).start()
    site.stop_node("pair0-a")
    site.start_node("pair0-a", stderr=write_end)
    site.wait_for_redundancy()
    site.run("giveback", "pair0-a")
    gateway = site.start_gateway("data", stderr=write_end)
    writer = OverwritingWriter(gateway.uri)
    if not IS_CONTROL:
        is_stalled.set()
        os.write(write_end, b"\n")
        time.sleep(0.5)
        filler = os.open(f"/proc/self/fd/{write_end}", os.O_WRONLY | os.O_NONBLOCK)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(filler, b"\n")
    result = site.run("rolling-restart", "--timeout", "20s", expected_status=None)
    print(get_output(result))
    time.sleep(0 if result.returncode == 0 else 10)
    state = site.run_json("status")["controllers"][0]["state"]
    has_process = site.processes["pair0-a"].poll() is None
    has_bug, summary = writer.verify_progress()
    writer.is_stopping = True
    writer.thread.join(5)
    gateway.terminate()
    has_exited = poll_until(lambda: gateway.poll() is not None, 10)
    return (
        has_bug or state != "up" or not has_exited,
        (
            f"rolling-restart exits with {result.returncode}; pair0-a is {state}, and its process "
            f"{'exists' if has_process else 'has exited'}; the gateway "
            f"{'obeys' if has_exited else 'ignores'} SIGTERM; {summary}"
        ),
    )


run_site_script(check_case)

"""The watchdog kills a controller that hangs for 10 s, whatever the wall clock does.

The watchdog's wall clock becomes one hour fast, and is then corrected, as by an NTP step.
libfaketime supplies the offset; after the correction, the process and the kernel have the same
time. The controller then hangs (SIGSTOP). With --control, the clock does not step.
"""

import signal
import time

from harness.generated_site import make_clock_prefix, run_site_script
from harness.pause_writers import OverwritingWriter
from harness.reproducer import IS_CONTROL
from harness.waiting import poll_until


def check_case(site):
    offset_path = site.root / "clock-offset"
    offset_path.write_text("+0\n")
    site.generate_config().start_nodes({"pair0-a-watchdog": make_clock_prefix(offset_path)})
    site.create_volume("data")
    writer = OverwritingWriter(site.start_gateway("data").uri)
    for offset in ("+0" if IS_CONTROL else "+1h", "+0"):
        offset_path.write_text(offset + "\n")
        time.sleep(3)
    controller = site.processes["pair0-a"]
    controller.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    is_killed = poll_until(lambda: controller.poll() is not None, 35)
    elapsed_seconds = time.monotonic() - start_time
    has_bug, summary = writer.verify_progress()
    print(site.read_log("pair0-a-watchdog")[-500:])
    watchdog = site.processes["pair0-a-watchdog"]
    watchdog.terminate()
    has_exited = poll_until(lambda: watchdog.poll() is not None, 10)
    return (
        has_bug or not is_killed or not has_exited,
        (
            f"the hung controller {'was killed' if is_killed else 'still exists'} after"
            f" {elapsed_seconds:.0f} s; the watchdog"
            f" {'obeys' if has_exited else 'ignores'} SIGTERM; {summary}"
        ),
    )


run_site_script(check_case)

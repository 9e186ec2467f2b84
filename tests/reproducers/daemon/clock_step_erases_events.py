"""A step of the wall clock disturbs no I/O, and recorded events survive a restart.

The controllers, the shelves and the gateway run with libfaketime. Their clocks step one day ahead
for a few seconds, during a takeover, and are corrected. A giveback, a takeover and a giveback
follow, with the right time. pair0-b then restarts. With --control, the clocks do not step.
"""

import time

from harness.cluster import CONTROLLERS, SHELVES
from harness.generated_site import make_clock_prefix, run_site_script
from harness.pause_writers import OverwritingWriter
from harness.reproducer import IS_CONTROL, SetupError


def list_event_times(site):
    return [
        event["time"]
        for event in site.run_json("events")["events"]
        if event["controller"] == "pair0-b" and event["type"] in ("takeover", "giveback")
    ]


def check_case(site):
    offset_path = site.root / "clock-offset"
    offset_path.write_text("+0\n")
    prefix = make_clock_prefix(offset_path)
    site.generate_config().start_nodes(dict.fromkeys(CONTROLLERS + SHELVES, prefix))
    site.create_volume("data")
    writer = OverwritingWriter(site.start_gateway("data", prefix=prefix).uri)
    for offset in ("+0" if IS_CONTROL else "+1d", "+0"):
        offset_path.write_text(offset + "\n")
        time.sleep(2.5)
        site.run("takeover", "pair0-a")
        site.run("giveback", "pair0-a")
    earlier_times = list_event_times(site)
    if not earlier_times:
        raise SetupError("pair0-b lists no takeover event")
    time.sleep(1)
    site.stop_node("pair0-b")
    site.start_node("pair0-b")
    site.wait_for_redundancy()
    lost_times = sorted(set(earlier_times) - set(list_event_times(site)))
    print("times before the restart:", *earlier_times)
    has_bug, summary = writer.verify_progress()
    return (
        has_bug or bool(lost_times),
        f"the restart erased {len(lost_times)} of {len(earlier_times)} events; {summary}",
    )


run_site_script(check_case)

"""Commands work while the first of two name servers is down.

The cluster file has host names. The first name server stops answering, so each lookup succeeds
after glibc's default timeout of 5 s. `status` must not report the healthy nodes as down, and volume
commands and `attach` must work. With --control, both name servers answer.
"""

import time

from harness.attachment import connect_uri
from harness.cluster import get_output
from harness.generated_site import HOST_NAMES, NameServer, run_site_script
from harness.pause_writers import OverwritingWriter
from harness.reproducer import IS_CONTROL
from harness.units import BLOCK_SIZE


def check_case(site):
    first_server = NameServer("127.0.0.53")
    NameServer("127.0.0.54")
    site.replace_system_file("/etc/resolv.conf", "nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
    site.generate_config(machines=HOST_NAMES).start_nodes()
    site.create_volume("data")
    site.create_volume("other")
    writer = OverwritingWriter(site.start_gateway("data").uri)
    first_server.is_silent = not IS_CONTROL
    failures = []
    status = site.run_json("status")
    print(get_output(site.run("status")))
    if offline_pools := [pool for pool in status["pools"] if pool["state"] != "online"]:
        failures.append(f"status reports {len(offline_pools)} serving pools as offline")
    for arguments in (
        ("volume", "create", "new", "--size", "1M"),
        ("snapshot", "create", "data@one"),
        ("takeover", "pair0-a"),
    ):
        start_time = time.monotonic()
        result = site.run(*arguments, expected_status=None)
        print(
            arguments, f"{time.monotonic() - start_time:.1f} s:", result.returncode,
            get_output(result)
        )
        if result.returncode != 0:
            failures.append(f"`{' '.join(arguments[:2])}` fails")
    try:
        connect_uri(site.start_gateway("other").uri).pread(BLOCK_SIZE, 0)
    except (AssertionError, TimeoutError) as error:
        print(error)
        failures.append("`attach` fails")
    has_bug, summary = writer.verify_progress()
    return has_bug or bool(failures), "; ".join([*failures, f"attached host: {summary}"])


run_site_script(check_case)

"""A full log file system stops no I/O, and audit records are not lost unreported.

The standard error of the controllers and the manager's directory, with its audit.log, are on a file
system that fills up. Volumes are created, the owner crashes, and space is freed. Each successful
change must have a valid audit record, or else the log must state the gap. With --control, it does
not fill.
"""

import json
import signal

from harness.cluster import CONTROLLERS
from harness.generated_site import fill_file_system, run_site_script
from harness.pause_writers import OverwritingWriter
from harness.reproducer import IS_CONTROL


def check_case(site):
    directory = site.mount_tmpfs(site.data_directory / "manager", "1M")
    site.generate_config().start_nodes(
        {node: ["sh", "-c", f'exec "$@" 2>>{directory}/{node}.log', "sh"] for node in CONTROLLERS}
    )
    site.create_volume("data")
    writer = OverwritingWriter(site.start_gateway("data").uri)
    filler_path = None if IS_CONTROL else fill_file_system(directory)
    names = [
        f"full-{index}"
        for index in range(40)
        if site.run("volume", "create", f"full-{index}", "--size", "1M",
                    expected_status=None).returncode
        == 0
    ]
    site.stop_node("pair0-a", signal.SIGKILL)
    has_bug, summary = writer.verify_progress()
    if filler_path:
        filler_path.unlink()
    for name in ("later-0", "later-1"):
        site.run("volume", "create", name, "--size", "1M")
        names.append(name)
    text = (directory / "audit.log").read_text()
    audited_names, invalid_count = set(), 0
    for line in text.splitlines():
        try:
            audited_names.add((json.loads(line).get("body") or {}).get("name"))
        except ValueError:
            invalid_count += 1
    missing_names = [name for name in names if name not in audited_names]
    print("without a record:", *missing_names)
    print("manager log:", site.read_log("manager")[-400:])
    return (
        has_bug or invalid_count > 0 or (bool(missing_names) and "omitted_count" not in text),
        (
            f"{len(missing_names)} of {len(names)} successful changes have no audit record, and "
            f"{invalid_count} lines are not JSON; {summary}"
        ),
    )


run_site_script(check_case)

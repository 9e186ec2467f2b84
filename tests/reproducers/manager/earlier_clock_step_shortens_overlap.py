"""An overlap lasts for its duration.

The manager's clock is 59 min 55 s ahead during `host create`, and is then corrected. With the
correct clock, `host rotate --overlap 1h` gives the record a version that is still in the future.
The pool takes that for the start of the overlap, and revokes the old credential after seconds.

--control: the clock does not step.
"""

import dataclasses
import subprocess
import time
from pathlib import Path

import nbd

from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster

CLOCK_OFFSET_SECONDS = 3595


def start_manager_with_clock(cluster, offset_path):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    prefix = ["env", f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={offset_path}",
              "FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1",
              "FAKETIME_FORCE_MONOTONIC_FIX=0"]
    cluster.run_dev("kill", "manager")
    return subprocess.Popen(cluster.with_prefix(prefix).make_command("manager", "manager"),
                            stderr=subprocess.DEVNULL)


def set_clock_offset(offset_path, seconds):
    offset_path.write_text(f"+{seconds}\n")
    time.sleep(2)


def check_overlap(cluster, offset_path):
    host_file = cluster.directory / "old.toml"
    set_clock_offset(offset_path, 0 if IS_CONTROL else CLOCK_OFFSET_SECONDS)
    cluster.run("host", "create", "db1", "--output", host_file)
    set_clock_offset(offset_path, 0)
    cluster.run("volume", "map", "data", "db1")
    with Gateway(dataclasses.replace(cluster, host_file=host_file), ["data"]) as gateway:
        handle = gateway.connect("data")
        cluster.run("host", "rotate", "db1", "--overlap", "1h", "--output",
                    cluster.directory / "new.toml")
        for seconds in range(20):
            try:
                handle.pwrite(bytes(512), 0)
            except nbd.Error as error:
                return True, f"{seconds} s into an overlap of 1 h, a write fails with {error.errno}"
            time.sleep(1)
    return False, "the old credential is still valid"


def run_case():
    with start_cluster() as cluster:
        cluster.create_volume("data", "1M")
        offset_path = cluster.directory / "clock-offset"
        offset_path.write_text("+0\n")
        manager = start_manager_with_clock(cluster, offset_path)
        try:
            time.sleep(1)
            return check_overlap(cluster, offset_path)
        finally:
            manager.kill()
            manager.wait()


run_script(run_case)

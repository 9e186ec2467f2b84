"""A manager's wrong wall clock breaks no host and repeats no request.

The manager runs with libfaketime, and its clock is two days ahead for a few seconds.

By default, `host rotate --overlap 1h` has just run. The step ends the overlap, and the attached
host, which has not received its new file yet, gets errors.

--request-id: a snapshot restore has just succeeded, and a host has written since. etcd is emptied
during the step, which stands in for the hourly expiry job. The repeated request restores again.

--control: the clock does not step.
"""

import contextlib
import dataclasses
import shutil
import subprocess
import sys
import time
from pathlib import Path

import nbd

from harness.api import ApiClient
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster


@contextlib.contextmanager
def start_manager_with_clock(cluster):
    """Yield the path of the file with the clock's offset."""
    offset_path = cluster.directory / "clock-offset"
    offset_path.write_text("+0\n")
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    prefix = ["env", f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={offset_path}",
              "FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1",
              "FAKETIME_FORCE_MONOTONIC_FIX=0"]
    cluster.run_dev("kill", "manager")
    process = subprocess.Popen(cluster.with_prefix(prefix).make_command("manager", "manager"),
                               stderr=subprocess.DEVNULL)
    try:
        time.sleep(1)
        yield offset_path
    finally:
        process.kill()
        process.wait()


@contextlib.contextmanager
def step_clock(offset_path):
    offset_path.write_text("+0\n" if IS_CONTROL else "+2d\n")
    time.sleep(2)
    yield
    time.sleep(4)
    offset_path.write_text("+0\n")
    time.sleep(2)


def exchange_block(cluster, character):
    """Return the first byte of the volume, and fill its first block with character."""
    with Gateway(cluster, ["records"]) as gateway:
        handle = gateway.connect("records")
        previous = bytes(handle.pread(4096, 0)[:1])
        handle.pwrite(character * 4096, 0)
        handle.shutdown()
    return previous


def check_overlap(cluster, offset_path):
    host_file = cluster.directory / "old.toml"
    cluster.run("host", "create", "db1", "--output", host_file)
    cluster.run("volume", "map", "records", "db1")
    with Gateway(dataclasses.replace(cluster, host_file=host_file), ["records"]) as gateway:
        handle = gateway.connect("records")
        handle.pwrite(bytes(512), 0)
        cluster.run("host", "rotate", "db1", "--overlap", "1h", "--output",
                    cluster.directory / "new.toml")
        with step_clock(offset_path):
            pass
        try:
            handle.pwrite(bytes(512), 0)
        except nbd.Error as error:
            return True, f"8 s into an overlap of 1 h, the host's write fails with {error.errno}"
    return False, "the old credential is still valid"


def check_request_id(cluster, offset_path):
    def request_restore():
        ApiClient(cluster).send_request("POST", "/v1/snapshots/restore",
                                        {"name": "nightly", "volumes": ["records"]},
                                        headers={"Idempotency-Key": "restore-1"})

    exchange_block(cluster, b"S")
    cluster.run("snapshot", "create", "records@nightly")
    request_restore()
    exchange_block(cluster, b"N")
    with step_clock(offset_path):
        cluster.run_dev("kill", "etcd")
        shutil.rmtree(cluster.directory / "etcd")
        cluster.run_dev("start", "etcd")
        cluster.run("catalog", "rebuild")
    request_restore()
    actual = exchange_block(cluster, b"Z")
    return actual != b"N", f"block 0 has {actual!r}, expected the acknowledged b'N'"


def run_case():
    with start_cluster() as cluster:
        cluster.create_volume("records", "4M")
        with start_manager_with_clock(cluster) as offset_path:
            check = check_request_id if "--request-id" in sys.argv else check_overlap
            return check(cluster, offset_path)


run_script(run_case)

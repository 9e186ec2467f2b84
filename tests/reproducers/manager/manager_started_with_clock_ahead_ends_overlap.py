"""A manager's wrong wall clock breaks no host.

After `host rotate --overlap 1h`, the manager restarts with libfaketime and a clock that is two days
ahead. It ends the overlap, and the attached host, which has not received its new file yet, gets
errors.

--control restarts the manager with the correct time.
"""

import subprocess
import time
from pathlib import Path

import nbd

from harness.gateway import Gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until

OBSERVATION_SECONDS = 15


def start_manager(cluster, clock_offset):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    prefix = ["env", f"LD_PRELOAD={library}", f"FAKETIME={clock_offset}", "NO_FAKE_STAT=1",
              "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]
    return subprocess.Popen(cluster.with_prefix(prefix).make_command("manager", "manager"),
                            stderr=subprocess.DEVNULL)


def run_case():
    with start_cluster() as cluster:
        old_host = register_host(cluster, "db1", cluster.create_volume("records", "4M"))
        with Gateway(old_host, ["records"]) as gateway:
            handle = gateway.connect("records")
            cluster.run("host", "rotate", "db1", "--overlap", "1h", "--output",
                        cluster.directory / "new.toml")
            handle.pwrite(bytes(512), 0)
            cluster.run_dev("kill", "manager")
            manager = start_manager(cluster, "+0" if IS_CONTROL else "+2d")
            try:
                wait_until(lambda: not cluster.run("host", "list", expected_status=None).returncode,
                           "the manager answers")
                deadline = time.monotonic() + OBSERVATION_SECONDS
                while time.monotonic() < deadline:
                    handle.pwrite(bytes(512), 0)
                    time.sleep(0.2)
            except nbd.Error as error:
                return True, f"seconds into an overlap of 1 h, a write fails with {error.errno}"
            finally:
                manager.kill()
                manager.wait()
        return False, "the old credential is still valid"


run_script(run_case)

"""A process whose session has expired is fenced when its writer detaches, and no write of it
applies again.

Case: a library client writes, and is paused until its session has expired. 256 further processes of
that machine attach and crash, as in a restart loop, and one exits in order, which releases the
claim. Another machine writes the volume and detaches. The paused process resumes, and its next
write overwrites that machine's data. append_records is taken from the directory of
PAIRSTORE_BINARY.

--control has 200 crashes.
"""

import signal
import subprocess
import time

from harness.cluster import BINARY
from harness.gateway import Gateway
from harness.log_damage import VOLUME, read_volume
from harness.machines import make_machine
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import SECTOR_SIZE


def append_record(process, text):
    process.stdin.write(f"{text}\n")
    process.stdin.flush()
    return process.stdout.readline().strip()


def start_client(cluster):
    process = subprocess.Popen(
        [BINARY.with_name("append_records"), cluster.config_path, VOLUME],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    reply = append_record(process, "first")
    assert reply == "stored record 0", reply
    return process


def run_case():
    with start_manual_cluster({"session.expiry": "2s"}) as cluster:
        cluster.create_volume(VOLUME, "4M")
        paused_process = start_client(cluster)
        try:
            paused_process.send_signal(signal.SIGSTOP)
            for _ in range(200 if IS_CONTROL else 256):
                process = start_client(cluster)
                process.kill()
                process.communicate()
            time.sleep(5)
            start_client(cluster).communicate()
            with Gateway(make_machine(cluster, "db2"), [VOLUME]) as gateway:
                handle = gateway.connect(VOLUME)
                handle.pwrite(b"newer".ljust(SECTOR_SIZE), SECTOR_SIZE)
                handle.shutdown()
            paused_process.send_signal(signal.SIGCONT)
            time.sleep(2)
            reply = append_record(paused_process, "stale")
        finally:
            paused_process.kill()
        data = read_volume(cluster, SECTOR_SIZE, SECTOR_SIZE)[:5]
        return data != b"newer", f"the paused process got {reply!r}, and the sector holds {data}"


run_script(run_case)

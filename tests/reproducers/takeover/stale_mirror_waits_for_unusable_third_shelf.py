# Known issue: shows in some runs.
"""After the brief's rolling failure, the pool waits for an unusable third shelf.

Trigger: default settings. The network of one shelf drops packets above 1,400 bytes, as with a wrong
MTU. The pool is in_sync on two working shelves. The pair link then fails, writes continue on those
two shelves, and the owner dies. `status` shows takeover_possible until then.

Effect: the pool stays offline until an operator runs a recovery command. If the third shelf is
down or unreachable instead, the partner takes over by itself.

Cause: DiskLogWriter::find_absent_shelves() (src/ha/mirror/disk_log_writer.cc) excludes only a
shelf without a session. One that grants each reservation, but completes no log write, never enters
excluded_log_shelf_mask. So check_no_copy_omitted() (src/ha/recovery/log_tail.cc) waits for a
log disk that has acknowledged nothing, and Standby::describe_obstacle() counts it as usable.

--control drops all packets of that shelf.
"""

import time
import tomllib

from harness.attachment import Attachment
from harness.packet_filter import drop_packets
from harness.reproducer import IS_CONTROL, SetupError, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE
from harness.waiting import poll_until

MAX_PACKET_SIZE = 0 if IS_CONTROL else 1400
OFFLINE_LIMIT_SECONDS = 40


def run_case():
    with start_manual_cluster() as cluster:
        attachment = Attachment(cluster, cluster.create_volume("data"))
        cluster.wait_for_pool(log_location="controllers")
        shelf = tomllib.loads(cluster.config_path.read_text())["pairs"][0]["shelves"][2]
        port = int(shelf["address"].rpartition(":")[2])
        with drop_packets(*(f"tcp {field} {port}-{port + 1} ip length > {MAX_PACKET_SIZE}"
                            for field in ("sport", "dport"))):
            def write_blocks(seconds):
                deadline = time.monotonic() + seconds
                while time.monotonic() < deadline:
                    attachment.handle.pwrite(b"n" * BLOCK_SIZE, 0)
                    time.sleep(0.05)

            write_blocks(10)
            if cluster.get_pool()["current_owner"] != "pair0-a":
                raise SetupError("the pool has moved")
            cluster.run_dev("cut-link", "pair0")
            write_blocks(10)
            status = cluster.get_status()
            pool = status["pools"][0]
            print({key: pool[key] for key in ("state", "mirror_state", "takeover_possible")},
                  [(shelf["name"], shelf["state"]) for shelf in status["shelves"]])
            cluster.run_dev("kill", "pair0-a-watchdog", "pair0-a")
            start_time = time.monotonic()
            if poll_until(lambda: cluster.get_pool()["state"] == "online",
                          OFFLINE_LIMIT_SECONDS, 0.2):
                return False, f"the partner serves after {time.monotonic() - start_time:.1f} s"
            return True, (f"the pool is offline after {OFFLINE_LIMIT_SECONDS} s: "
                          f"{cluster.get_pool()['reason']}")


if __name__ == "__main__":
    run_script(run_case)

"""`move cancel --accept-data-loss` is refused while the destination is online.

After a move's cutover, the destination's pair is deleted from the cluster file, but keeps running.
The command succeeds without a check of that pair. An attached host keeps writing there, and the
source's copy lacks those writes.

--control keeps the pair in the cluster file.
"""

import nbd

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.moves import start_move_and_wait_for_commit
from harness.pairs import delete_pair_from_cluster_file
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB

VOLUME_SIZE = 3 * MIB


def run_case():
    with start_cluster(pair_count=2, settings=STALL_TOLERANT_SETTINGS) as cluster:
        host = register_host(cluster, "db1", cluster.create_volume("data", str(VOLUME_SIZE)))
        original_text = cluster.config_path.read_text()
        try:
            with Gateway(host, ["data"]) as gateway:
                handle = gateway.connect("data")
                handle.pwrite(b"0" * VOLUME_SIZE, 0)
                start_move_and_wait_for_commit(cluster, "pair1")
                handle.pwrite(b"1" * 512, 0)
                cluster.run_dev("kill", "manager")
                if not IS_CONTROL:
                    delete_pair_from_cluster_file(cluster, "pair1")
                cluster.run_dev("start", "manager")
                result = cluster.run("move", "cancel", "data", "--accept-data-loss",
                                     "--destination-stopped", "--timeout",
                                     "3s", expected_status=None)
                if result.returncode != 0:
                    return False, f"the command is refused: {result.stderr.strip()}"
                try:
                    handle.pwrite(b"2" * 512, 0)
                except nbd.Error as error:
                    return False, f"the attached host's write fails with {error.errno}"
            with Gateway(cluster, ["data"], "--read-only") as gateway:
                data = bytes(gateway.connect("data").pread(512, 0)[:4])
        finally:
            cluster.config_path.write_text(original_text)  # `dev down` stops the listed nodes.
        return data != b"2222", ("a write of b'2222' is acknowledged after the command has exited "
                                 f"with 0, and the source's copy holds {data!r}")


run_script(run_case)

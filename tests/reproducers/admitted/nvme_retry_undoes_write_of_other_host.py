"""After a takeover, a resent write is applied exactly once.

Case: two NVMe hosts share a volume. Host 1 writes A, and the owner crashes before the reply reaches
it. Host 2 reads A from the survivor, writes B and reads B. Host 1 then retries its write on its
other path, as Linux does, and host 2 reads A again: one write was visible both before and after B.
If the volume cannot be mapped for writing without --allow-duplicate-writes, the script gives it.

--control lets the reply reach host 1 before the crash, so it does not retry.
"""

import contextlib
import time

from known_case_support import (IS_CONTROL, OWNER, PARTNER, SECTOR_SIZE, VOLUME, drop_packets,
                                run_script, start_cluster)

from harness.cluster import WATCHDOGS
from harness.nvme_initiator import SUCCESS, WRITE, NvmeInitiator, get_namespace_id


def run_case():
    with start_cluster() as cluster:
        cluster.run("volume", "create", VOLUME, "--size", "4M", "--controller", OWNER, "--shared")
        hosts = [NvmeInitiator(cluster, name) for name in ("db1", "db2")]
        for name in ("db1", "db2"):
            if cluster.run("volume", "map", VOLUME, name, expected_status=None).returncode:
                cluster.run("volume", "map", VOLUME, name, "--allow-duplicate-writes")
        namespace_id = get_namespace_id(cluster, VOLUME)
        owner_path = hosts[0].connect_path(OWNER)
        first_path, second_path = (host.connect_path(PARTNER) for host in hosts)
        assert owner_path.write_sector(namespace_id, b"0") == SUCCESS

        port = owner_path.io_queue.socket.getsockname()[1]
        with contextlib.nullcontext() if IS_CONTROL else drop_packets(f"tcp dport {port}"):
            command_id = owner_path.submit_block_command(WRITE, namespace_id, b"A" * SECTOR_SIZE)
            if IS_CONTROL:
                assert owner_path.wait_for_response(command_id).status == SUCCESS
            time.sleep(0.1)
            cluster.run_dev("kill", WATCHDOGS[0], OWNER)
            owner_path.drop_connections()
            cluster.wait_for_pools(state="online", current_owner=PARTNER)

        values = [second_path.read_sector(namespace_id).data[:1]]
        assert second_path.write_sector(namespace_id, b"B") == SUCCESS
        values.append(second_path.read_sector(namespace_id).data[:1])
        status = None if IS_CONTROL else first_path.write_sector(namespace_id, b"A")
        values.append(second_path.read_sector(namespace_id).data[:1])
        return (
            values == [b"A", b"B", b"A"],
            (
                f"A and B were each written once, the retry has status {status}, and host 2 read"
                f" {values}"
            ),
        )


run_script(run_case)

"""A new write to a shared volume gets no error after a crash.

Case: NVMe host 1 writes A and gets success. The owner crashes before that host's next command, so
the pool has no proof of the delivery. Host 2 reads A and writes B. Host 1 then writes A again, and
gets a final error, because the pool takes it for a retry.

--control omits the read of host 2.
"""

from harness.cluster import WATCHDOGS
from harness.log_damage import OWNER, PARTNER, VOLUME
from harness.nvme_initiator import SUCCESS, NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster


def run_case():
    with start_manual_cluster() as cluster:
        cluster.run("volume", "create", VOLUME, "--size", "4M", "--controller", OWNER, "--shared")
        hosts = [NvmeInitiator(cluster, name) for name in ("db1", "db2")]
        for name in ("db1", "db2"):
            cluster.run("volume", "map", VOLUME, name, "--allow-duplicate-writes")
        namespace_id = get_namespace_id(cluster, VOLUME)
        owner_path = hosts[0].connect_path(OWNER)
        first_path, second_path = (host.connect_path(PARTNER) for host in hosts)
        assert owner_path.write_sector(namespace_id, b"A") == SUCCESS
        cluster.run_dev("kill", WATCHDOGS[0], OWNER)
        cluster.wait_for_pools(state="online", current_owner=PARTNER)

        if not IS_CONTROL:
            assert second_path.read_sector(namespace_id).data[:1] == b"A"
        assert second_path.write_sector(namespace_id, b"B") == SUCCESS
        status = first_path.write_sector(namespace_id, b"A")
        return status != SUCCESS, f"the new write of A has status {status:#x}"


run_script(run_case)

"""No earlier attempt applies after its retry has completed.

Case: the packets of one of a host's two I/O queues are lost for a second. The host writes A on that
queue, closes it, retries A on the other queue, and then writes B. Both are acknowledged. TCP then
retransmits the original A with the FIN, and the target applies it, which undoes B.

--control has the same loss and close, and waits for the loss to end before the retry.
"""

import time

from harness.log_damage import OWNER, VOLUME
from harness.nvme_initiator import SUCCESS, WRITE, NvmeInitiator, get_namespace_id
from harness.packet_filter import drop_packets
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import SECTOR_SIZE


def run_case():
    with start_manual_cluster() as cluster:
        cluster.create_volume(VOLUME, "4M")
        path = NvmeInitiator(cluster, "db1", VOLUME).connect_path(OWNER, queue_count=2)
        namespace_id = get_namespace_id(cluster, VOLUME)
        abandoned_queue = path.io_queues[1]
        assert path.write_sector(namespace_id, b"0") == SUCCESS

        def retry_and_overwrite():
            for value in (b"A", b"B"):
                assert path.write_sector(namespace_id, value) == SUCCESS

        with drop_packets(f"tcp sport {abandoned_queue.socket.getsockname()[1]}"):
            abandoned_queue.submit_command(WRITE, namespace_id, data=b"A" * SECTOR_SIZE)
            time.sleep(0.5)
            abandoned_queue.socket.close()
            if not IS_CONTROL:
                retry_and_overwrite()
            time.sleep(0.5)
        time.sleep(4)
        if IS_CONTROL:
            retry_and_overwrite()
        value = path.read_sector(namespace_id).data[:1]
        return value != b"B", f"the last acknowledged write is b'B', and the sector holds {value}"


run_script(run_case)

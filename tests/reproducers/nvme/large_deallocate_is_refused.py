"""A Dataset Management command that deallocates over 512 GiB fails.

The target reports version 1.4 and ONCS bit 2. NVMe 1.4 has no limit for a range, and in NVMe 2.0
ONCS bit 2 makes DMRSL and DMSL recommendations. SPDK ignores them up to release 26.01 (before
commit f2a0bc7298), so bdev_nvme_unmap() sends a whole-device unmap, the default of
bdev_lvol_create_lvstore, as ranges of up to 2^32 - 1 sectors. `nvme dsm` can send the same.

The case sends that command for a volume of 1 TiB. Expected: success, and zeros afterwards. With
--control the volume has 512 GiB.
"""

import contextlib
import struct
from pathlib import Path

from harness.nvme_initiator import SUCCESS, NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, Verdict, run_scenario, start_cluster

DATASET_MANAGEMENT, DEALLOCATE_FLAG = 0x09, 4


def run(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    size_gibibytes = 512 if IS_CONTROL else 1024
    with start_cluster(directory=directory, pool_size="512M", journal_size="32M") as cluster:
        cluster.create_volume("data", f"{size_gibibytes}G")
        path = NvmeInitiator(cluster, "db1", "data").connect_path("pair0-a")
        namespace_id = get_namespace_id(cluster, "data")
        assert path.write_sector(namespace_id, b"x") == SUCCESS
        command_id = path.io_queue.submit_command(
            DATASET_MANAGEMENT,
            namespace_id,
            (0, DEALLOCATE_FLAG),
            struct.pack("<IIQ", 0, size_gibibytes << 21, 0),
        )
        status = path.wait_for_response(command_id).status
        is_zero = not any(path.read_sector(namespace_id).data)
        return (
            status != SUCCESS or not is_zero,
            (
                f"deallocating {size_gibibytes} GiB ends with status {status:#x}, and sector 0 "
                f"{'reads as zeros' if is_zero else 'keeps its data'}"
            ),
        )


run_scenario(run)

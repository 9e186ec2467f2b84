"""After a power loss, a sector of the last write that is damaged on both log disks is rebuilt from
its group's parity. The pool must go online and return that write.

Case: every machine loses power right after a write is acknowledged, so neither journal's page is
synced. The same 512-byte sector of the write's payload is damaged on both log disks, with different
random bytes. The record's header and its group's padding are intact on both. All nodes start, and
the pool goes online with the previous data and reports no loss.

--control damages a different sector on each log disk.
"""

from harness.log_damage import check_write_after_log_damage
from harness.reproducer import IS_CONTROL, run_script
from harness.units import BLOCK_SIZE


def list_damaged_sectors(disk_index):
    return [2 + (2 * disk_index if IS_CONTROL else 0)]


def run_case():
    return check_write_after_log_damage(BLOCK_SIZE, list_damaged_sectors, requires_repair=True)


run_script(run_case, attempt_count=3)

# Known issue: shows in some runs.
"""If every copy of a journal block is damaged, its sectors fail or the pool waits.

Every machine loses power right after a write is acknowledged, so neither journal's page is synced.
The same 8 sectors of the write's payload, more than its group has parity sectors, are damaged on
both log disks. The pool goes online with the previous data and reports no loss.

--control damages 6 sectors.
"""

from harness.log_damage import check_write_after_log_damage
from harness.reproducer import IS_CONTROL, run_script
from harness.units import BLOCK_SIZE

SECTOR_INDEXES = range(8, 14 if IS_CONTROL else 16)

run_script(lambda: check_write_after_log_damage(4 * BLOCK_SIZE, lambda _: SECTOR_INDEXES),
           attempt_count=3)

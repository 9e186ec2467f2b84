# A rebuild gave up when a failed disk was removed

A model that had not written the code found it. After `disk fail`, another shelf started with empty files, and the failed disk's file was removed.
Every disk became `online`, `disk replace` needed no `--accept-data-loss`, and 43% of the blocks gave EIO.

**Cause.** The rebuild was started because the failed disk could serve it, but nothing ever waited for a failed disk.

**Fix.** Reads and rebuilds wait for a failed disk's valid rows like for any others, so `disk replace` finds the disk required.

**Tests.** `disks/rebuild_gives_up_when_failed_disk_is_removed.py` and `RebuildWaitsForAFailedDiskThatItNeeds`.

**Cost.** A read that only the removed disk could complete waits instead of failing, until the disk is restored or replaced.

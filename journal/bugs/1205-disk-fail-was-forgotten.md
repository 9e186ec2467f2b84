# A takeover forgot `disk fail`

A model that had not written the code found it. The owner of a busy pool crashed 0.2 s after `disk fail`. The disk was `online` again,
and two more `disk fail` commands succeeded.

**Cause.** The command returned before a checkpoint had stored the flag.

**Fix.** The owner reports whether a disk's record is committed. `disk fail` and `disk replace` wait for that, and repeat their request if a new owner lacks it.

**Tests.** `disks/disk_fail_is_forgotten_by_takeover.py` and `RebuildAndFailedDiskAreReportedAsUncommittedUntilACheckpoint`.

**Cost.** Both commands take up to two checkpoints longer. With an owner of an earlier release they do not wait.

# The largest snapshot group could not be restored

A model that had not written the code found it. A group of 248 volumes with the longest names was created, and its restore failed.

**Cause.** Both commands had the same size limit, but the manager adds a success record to a restore.

**Fix.** A creation leaves 512 bytes for that. The documented 240 names still fit.

**Test.** `tests/reproducers/manager/largest_snapshot_group_cannot_be_restored.py`.

**Cost.** A group within 512 bytes of 16 KiB is refused. An existing one is restored in two commands.

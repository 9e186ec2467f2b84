# An upgraded pool with empty slots stopped its writes

A model that had not written the code found it. b565d36 had filled a pool in which one shelf never had four of its eight disks.
After the upgrade, checkpoints failed with "all segments are in use".

**Cause.** Since 2723 the allocator ignored empty slots, and the stored data did not fit without them.

**Fix.** The capacity still counts only complete slots. Empty slots count as failed disks while a segment has an extent in one, or while
the live data exceeds 8/7 of that capacity. Only an earlier release can bring a pool into either state.

**Test.** `EmptySlotsAreAllocatedOnlyInAnOvercommittedPool` and `tests/reproducers/store/upgrade_with_empty_slots_stops_writes.py`.

**Cost.** New data of such a pool is degraded until the disks are installed.

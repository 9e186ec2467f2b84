# A deleted snapshot freed no compressed space

**Found** by a model that had not written the code. A snapshot of a compressed volume held 4.1 MB of scattered blocks. Its deletion freed 12 KB, and the full pool kept refusing writes.

**Cause.** Only a location entry states a compressed block's size, so that is credited when the tombstone meets the entry. Scattered tombstones stayed in the buffers of interior pages.

**Fix.** A sweep of a compressed family flushes the paths to the entries that it frees. A transaction flushes as many paths as its budget has full chunks, and the other such sweeps wait for the next.
Charging the sweep's own budget failed: a sweep's guaranteed step then ran without a flush, and with many families most steps are of that kind.

**Cost.** One leaf write for each changed chunk of 256 KiB at most, and more checkpoints for a sweep of scattered blocks. Neither was measured. A sweep does not flush if the disks are short of free segments, or if it
continues beyond the limit because the pool exceeds its capacity. Scattered overwrites and trims are still credited late, which the headroom allows for.

**Tests.** `CompressedSpaceTest.DeletionOfASnapshotFreesItsScatteredBlocks`, and `tests/reproducers/store/snapshot_deletion_frees_no_compressed_space.py`.

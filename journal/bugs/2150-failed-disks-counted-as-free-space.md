# Failed disks counted as free space

**Found by** two models that had not written the code. With two failed disks in a shelf that has more disks than columns, checkpoints and then all writes stopped:
at once in a 6+3 pool that was 75% full, and in an extended 4+2 pool when another shelf stopped.

**Cause.** The free segment count included the extents of unusable disks, but the allocator avoided them. Garbage collection started too late.

**Fix.** Each checkpoint chooses one set of disks for both. If a shelf's usable disks hold the live data at full width, only they count. Otherwise, or if they have
under four free segments, all disks count and the allocator takes the emptiest, as far as one parity column stays on a usable disk.

**Tests.** `SpareDiskTest`, `store/two_failed_disks_of_one_shelf_stop_writes.py`, `disks/failed_disks_count_as_free_space.py`.

**Cost.** In the second case new data is degraded until the disks are replaced.

**Not covered.** In the second case the count is still too high if it needs more missing columns per segment than that rule allows.
With as many failed disks as parity columns, a full pool is still overwritten (`FailedDisksTest`).

# A raised capacity stalled the pool

**Found by** two models that had not written the code. `capacity` was raised from 64M to 256M without `disk grow`. At 157 MiB checkpoints failed and all writes
hung, also those of a reserved volume. The same happened when `disk grow` had reached the limit of extents.

**Cause.** Admission used the configured capacity, whatever the size of the disks.

**Fix.** The store reports the largest capacity whose default disk size its geometry has, and admission uses the lower of the two. Further writes get `ENOSPC`,
with a message that names `disk grow`. Absent and failed disks count, so that no fault lowers the limit.

**Tests.** `LogStoreSpaceTest.MaxCapacityFollowsTheDisksAndNotTheConfiguration`, and in `tests/reproducers`: `store/raised_capacity_stalls_the_pool.py`,
`store/disk_grow_ignores_space_above_extent_limit.py`.

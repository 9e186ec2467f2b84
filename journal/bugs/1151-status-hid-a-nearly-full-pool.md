# No warning before ENOSPC after `capacity` was raised

**Found by** a model that had not written the code, in the fix of [1106](1106-capacity-beyond-the-disks.md). With `capacity` raised from 64M to 256M and no `disk grow`,
hosts got `ENOSPC` while `status` showed 83M of 256M and `nearly_full` was false.

**Cause.** Only admission knew the limit of the disks and the map's excess. `status`, the metric behind the alert, and placement used the configured capacity.

**Fix.** The owner reports admission's limit in `PoolSpace.usable_capacity_bytes`, and all three use it. For an older owner they use the configured capacity.

**Tests.** `test_reported_capacity_is_limited_until_the_disks_grow`, and `tests/reproducers/store/raised_capacity_hides_nearly_full_pool.py`.

# A failed disk and then a shelf outage stop the writes of a nearly full pool

A model that had not written the code found it. A pool with four data disks per shelf was 89% full. After `disk fail` of one disk and random
overwrites, another shelf stopped, and all writes hung for lack of free segments. It is still open. b565d36 goes on writing.

**Cause.** From reading the code: in a pool that is over about 87% full, `select_allocation_disks()`
[still](2726-a-failed-disk-left-a-pool-degraded.md) puts columns of new segments on the failed disk, so the pool is degraded when the shelf stops.

**Fix.** None yet, and none was attempted. b565d36 omits the failed disk whenever the others have free segments, but that
[started garbage collection too late](2150-failed-disks-counted-as-free-space.md).

**Test.** `tests/reproducers/store/failed_disk_and_shelf_outage_stop_writes.py`, which is expected to fail.

**Cost.** None.

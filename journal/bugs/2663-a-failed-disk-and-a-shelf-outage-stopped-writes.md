# A failed disk and then a shelf outage stopped the writes of a nearly full pool

A model that had not written the code found it. A pool with four data disks per shelf was 89% full. After `disk fail` of one disk and random
overwrites, another shelf stopped, and all writes hung for lack of free segments. b565d36 goes on writing.

**Cause.** `select_allocation_disks()` [omitted a failed disk](2726-a-failed-disk-left-a-pool-degraded.md) only if the others had the default size for the data,
1.375 times its size. Above 87%, new segments got columns on the failed disk. With a shelf down too, they lacked more columns than they had parity,
and garbage collection could not read them.

**Fix.** The other disks need only 1.2 times the data, plus the free segments. Three of four disks of the default size have that even in a full pool.

**Test.** `FullPoolRegainsRedundancyAndSurvivesAShelfOutage`, and `tests/reproducers/store/failed_disk_and_shelf_outage_stop_writes.py`.

**Cost.** Until the disk is replaced, garbage collection in such a pool has less spare space, and moves more blocks.

**Not covered.** A failed disk and a lost shelf are more faults than the parity promises to survive. With more failed disks, a full pool still writes
degraded segments. By calculation, a large pool that is nearly full also has too little space left for the narrower segments of a long shelf outage.
That has no test. In one attempt, the script above with a 99% full pool of 2 GiB overwrote its volume twice during the outage without a stall, in 8 minutes.

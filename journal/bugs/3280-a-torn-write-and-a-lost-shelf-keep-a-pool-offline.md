# A torn write and a lost shelf keep a pool offline

A model that had not written the code reproduced it. Every machine lost power, the last write lacked more sectors on both log disks than its
parity rebuilds, and the shelf of one of those disks did not return. The pool stayed offline with `the disk log is damaged or torn`.

**Cause.** The absent disk [could hold an intact copy](../0670-what-a-torn-tail-can-hide.md) of an acknowledged write.

**Not fixed.** The reachable nodes hold the same bytes whether the write was torn, or acknowledged and then damaged. Serving could lose it.

**Test.** `tests/reproducers/journal/torn_write_and_lost_shelf_keep_pool_offline.py` is expected to fail.

# A stale mirror waits for an unusable third shelf

**Found** by a model that had not written the code, and **still open**. A shelf grants sessions but drops large packets. After a link failure and the owner's, the partner waits for that shelf's log disk until an operator runs a command. No data is lost.

**Cause.** Only a shelf without a session enters `excluded_log_shelf_mask`.

**Considered, and not built.** Excluding a shelf whose log writes fail misses the spare, which gets none, and a shelf that reconnects is included again at once. The owner would have to read each log disk periodically,
exclude one that does not answer, and include it only after such a read.

**Test.** `stale_mirror_waits_for_unusable_third_shelf.py`, marked as a known issue.

# A fenced pair answered reads with old data

**Found** by a model that had not written the code. Both controllers lost the shelves, and empty replacements took the pool from the disk log. The former owner answered reads for as long as its mirror was connected.

**Cause.** The mirror alone confirmed a read's ownership check, also during a resync. That assumed that only this process can take the pool, but any controller can while the disk log runs.

**Fix.** The nodes that a commit needs also confirm a read: two shelves while the disk log runs, and otherwise the mirror. A lease was the alternative, but it would make an answer depend on clocks, and delay takeovers.

**Cost.** With `journal.log = "shelves"`, a batch of reads waits for two shelves instead of the partner, as beside a stale mirror. That was not measured on real nodes. Shelf checks now overlap after 1 ms, because one at a time slowed reads on a slow network enough to fail `PoolStaysBehindALongQueue`. Such a pool answers no read without a shelf majority.
With local logs or without `journal.sync`, an empty controller needs `--accept-data-loss`, so the operator must make sure that the former pair has stopped.

**Tests.** `OwnershipCheckTest`, the model's `CHECK_REPLACEMENTS` and `SKIP_SHELF_READ_CHECK`, and `fenced_pair_answers_reads_with_old_data.py`.

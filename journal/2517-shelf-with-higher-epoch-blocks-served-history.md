# A shelf with a higher epoch blocks the served history

A model that had not written the code found it.
After the other four nodes were restored and served writes, the pool stops with "no shelf majority", and `--accept-data-loss`
fails. b565d36 stays offline too.

**Cause.** By reading: the versions of that shelf are merged, so the served shelves count as rolled back.

**Fix.** None yet.

**Test.** `tests/reproducers/admitted/shelf_with_higher_epoch_blocks_served_history.py`, which is expected to fail.

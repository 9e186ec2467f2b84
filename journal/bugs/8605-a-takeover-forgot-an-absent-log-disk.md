# A takeover forgot an absent log disk

**Found** by a model that had not written the code. If a controller lost power within 100 ms of its takeover, the pool waited for a shelf that had long been down.

**Cause.** Each takeover cleared `excluded_log_shelf_mask` for one heartbeat interval.

**Fix.** It keeps the excluded shelves that it has not reserved, and the new owner does not write their logs until a record without them has a majority.

**Cost.** An excluded shelf that answers just after a takeover gets its first log write up to 100 ms later.

**Tests.** `ATakeoverKeepsAnAbsentShelfExcluded` and `takeover_forgets_absent_log_disk.py`.

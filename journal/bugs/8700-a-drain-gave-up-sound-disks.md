# A drain gave up sound disks

**Found** by a model that had not written the code. Shelves with smaller disks were retired, and a takeover followed. Their disks became `unavailable`, were replaced by empty spares or got new IDs, and hosts waited for the data. `disk add-shelf` could not cancel the drain.

**Cause.** `DiskTable::grow_disks` took the common extent count from the active shelves, and gave it to the draining disks too, which were then too small. `ReplacementController` judged each of those as if the others stayed.

**Fix.** No disk grows while a shelf is draining. Letting only the active disks grow would still prevent the cancellation. A draining disk is never reinstalled for its size, which protects tables that 0.2.0 has already grown. A chosen candidate is no source for the next one.

**Cost.** Larger disks add capacity only after the drain.

**Tests.** `ShelfChangeTest.SmallerDisksStayInServiceUntilTheirDrainHasEnded`, and the scripts `disks/drain_*`.

# A log disk whose writes failed was not reported

A model that had not written the code found it. `status` and the metrics were healthy, and stopping another shelf hung all writes.

**Cause.** The disk log reported failures only once fewer than two log disks worked.

**Fix.** After an I/O error, `status` names the shelf and the pool counts as degraded, until a write to that disk succeeds or the shelf reconnects.

**Test.** `disks/failing_log_disk_is_not_reported.py`.

**Cost.** The disk log writes to all three shelves meanwhile. An idle pool shows a passed error until its next write.

# A slow iSCSI scan started the cutover

**Found** by a model that had not written the code.

**Effect.** On an overloaded host, the cutover came before the new path had a block device, and I/O paused for 101 s.

**Cause.** The scan's TEST UNIT READY commands were as far apart as multipathd's checks, and the probe of a moving unit had ended before the scan's READ CAPACITY.

**Fix.** As for any other unit that the host scans, the probe ends 5 s after the second check, and a READ CAPACITY in that time restarts it.

**Cost.** A move under an iSCSI host waits 4.5 s longer for its path.

**Test.** `SlowScanIsNoPathCheck` and `moves/slow_iscsi_scan_starts_cutover_early.py`.

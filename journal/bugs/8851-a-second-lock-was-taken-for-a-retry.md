# The second lock of a sector was taken for a retry

**Found** by a model that had not written the code. It is a regression of the fix for the comparison history (8802).

**Effect.** A host locked a sector, and the owner crashed before the acknowledgement. The host unlocked the sector. Its next lock failed with HARDWARE ERROR or Internal Error.

**Cause.** `RetryGuard` refused a command that equals a superseded entry, even if its comparison would succeed.

**Fix.** Such a command is refused only if it miscompares.

**Cost.** A real retry is applied twice if its own host has written the sector since, and the sector has the expected data again, as in 0.2.0. The pool cannot tell it from a new lock.

**Left.** The command still waits 5 s, once. If another host holds the lock then, it gets the error instead of a miscompare, because a superseded entry has no expiry.

**Tests.** `HostLocksASectorAgainAfterAnUnacknowledgedLockAndAnUnlock` and `nvme/relock_after_takeover_fails.py`.

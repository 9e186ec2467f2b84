# A retried COMPARE AND WRITE miscompared with its own write

It was a documented limit. A model that had not written the code showed it with one host and one crash.

**Symptom.** The only status that the host got was MISCOMPARE, although it held the lock.

**Cause.** The command has no ID that outlasts a path, and the pool kept nothing about it.

**Fix.** At feature level 4, an `AppliedComparison` record with a digest precedes the write, and `ComparisonHistory` keeps it through takeovers and checkpoints. An equal command from
another pool session of that host gets a final error in place of a miscompare, on NVMe too. GOOD would be wrong for a host that had the first status and sent a new, equal command,
and the target cannot tell the two apart.

**Tests.** `retried_compare_and_write_miscompares.py` and `RetryOfAnAppliedCompareAndWriteIsNoMiscompare`. `AResentCompareAndWriteHasAtMostOneWinner` had
allowed a round without a winner. It now requires that the stored winner, and only it, gets GOOD or that error.

**Cost.** One more record and one HMAC for each command, and up to 128 entries per host in each checkpoint.

**Left.** A retry within one pool session still miscompares: after ABORT TASK, or on a second iSCSI session with the same controller.

# A retried COMPARE AND WRITE miscompared with its own write

A model that had not written the code found it.

**Symptom.** The only status that the host got was MISCOMPARE, although it held the lock. That took one crash, or a lost reply and a second session
with the owner.

**Cause.** The command has no ID that outlasts a path, and the pool kept nothing about it.

**Fix.** At feature level 4, an `AppliedComparison` record with a digest precedes the write, and `ComparisonHistory` keeps it through takeovers and
checkpoints until [the status has arrived](1725-a-new-compare-and-write-is-taken-for-a-retry.md). Until then, an equal command of that host gets a
final error on any path, on NVMe too. GOOD would be wrong for a host that had the first status and sent a new, equal command, and the target cannot
tell the two apart.

**Tests.** `retried_compare_and_write_miscompares.py`, `compare_and_write_retried_on_same_controller_miscompares.py` and
`RetryOfAnAppliedCompareAndWriteIsNoMiscompare`. `AResentCompareAndWriteHasAtMostOneWinner` requires that the stored winner, and only it, gets GOOD or
that error.

**Cost.** Two more records and one HMAC for each command.

# A full-journal test is near its limit on a busy machine

The test suite showed it. `test_takeover_with_full_journal_keeps_the_budget` failed once, with a pause of 16.3 s at a load average
above 100.

**Cause.** Not found. Beside each other at a load average of about 60, b565d36 paused for 14.9 and 15.4 s, and d02b8c53 for 8.6
and 8.8 s, so the fixes have not introduced it.

**Fix.** None yet. It belongs to the open pauses with full journals on slow disks. The test is unchanged.

**Test.** That test.

**Cost.** None.

# Takeovers postponed the scrub

A model that had not written the code found it. A pool that changed its owner more often than `scrub.interval` was never scrubbed.

**Cause.** Each owner started the interval again.

**Fix.** Checkpoints store the time since the last scrub, in a field that earlier releases ignore between scrubs. It is elapsed time, so no clock
step affects it. The scrubber requests 16 checkpoints per interval, which also store a running scrub's progress in an idle pool.

**Test.** `ScrubTest.TakeoversDoNotRestartTheInterval` and `tests/reproducers/manager/takeovers_postpone_scrub.py`.

**Cost.** An idle pool writes a checkpoint every 225 s with the default interval.

# A clock that was ahead hid an interruption

**Found** by a model that had not written the code. After a point from a clock that was an hour ahead, both sites reported a lag of 0 through an outage, and `promote` printed a time in the future.

**Cause.** The lag was only a difference of wall clocks, and the replica stored any time.

**Fix.** The destination replaces a time in its future by the start of the update. The lag is at least the monotonic time since the owner first saw the point. A source lists no point whose time is in its future.

**Cost.** Feature level 6. The replaced time is too late by as long as the point has waited for its update, which no message tells. If both sites' clocks were ahead, the replica keeps the time, and only the lag is right.

**Tests.** `RecoveryPointTest.ClockThatWasAheadHidesNoInterruption`.

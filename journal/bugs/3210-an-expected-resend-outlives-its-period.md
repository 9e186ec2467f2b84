# An expected resend outlived its period

A model that had not written the code found it. A client reconnected after a crash, wrote another block and disconnected in order. 65 s later, a new write
with the range and data of its unconfirmed one got `EPERM`. b565d36 accepts that write.

**Cause.** Expected resends [outlive their connection](2923-a-resend-after-new-writes-was-admitted.md), but only `track_writers()` starts their timer and removes them.
It skips a volume without a writing connection.

**Fix.** `track_writers()` starts the timers and removes expired entries every second, with or without a connection.

**Test.** `tests/reproducers/clients/expected_resend_outlives_its_period.py`, which is in the extended set because it waits for 65 s.

**Cost.** None.

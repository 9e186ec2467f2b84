# A clock step erased events

A model that had not written the code found it. After one event with a clock that was a day ahead, later events kept that time, and
a restart erased them all.

**Cause.** One field was both an event's time and the cursor of readers that follow the log. A restart dropped events from the
future, so that they could not hide later ones.

**Fix.** The cursor goes on increasing across a restart, and each event records its distance from the clock.

**Test.** `tests/reproducers/daemon/clock_step_erases_events.py` and `EventLogTest.RestoredEventFromTheFutureIsKeptAndHidesNoLaterOne`.

**Cost.** None.

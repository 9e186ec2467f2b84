# A clock step disabled the watchdog's reset

A model that had not written the code found it. After a step back by an hour, a hung controller was not killed.

**Cause.** The thread that resets it waited with a `CLOCK_REALTIME` deadline.

**Fix.** It uses `CLOCK_MONOTONIC`.

**Test.** `tests/reproducers/daemon/clock_step_disables_watchdog_reset.py`

**Cost.** None.

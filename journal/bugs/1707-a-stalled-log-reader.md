# A stalled log reader prevented a restart

A model that had not written the code found it. With its standard error a full pipe, a controller stopped serving and neither
exited nor restarted.

**Cause.** The final flush of the log had no timeout.

**Fix.** It ends after 2 s.

**Test.** `tests/reproducers/daemon/stalled_log_reader.py`

**Cost.** The last lines are lost if the reader stalls.

# A failed start invalidated a closed journal

A model that had not written the code found it. Without `journal.sync`, a start that failed on a missing address and a further
reboot made both journals not current.

**Cause.** Opening a region clears its closed flag, and the error path did not close it.

**Fix.** The error path shuts the pool's node down.

**Test.** `tests/reproducers/takeover/failed_start_invalidates_journal.py`

**Cost.** None.

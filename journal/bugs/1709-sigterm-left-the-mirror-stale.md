# SIGTERM left the mirror stale

A model that had not written the code found it. Without `journal.sync`, an orderly stop of the owner sometimes left a pool
offline, which SIGKILL never did.

**Cause.** The exit was reported while the loops still ran. The partner closed the mirror, and the owner's last iterations wrote
`stale`.

**Fix.** The exit is reported after every loop has ended, and still before the journal is synced.

**Test.** `tests/reproducers/takeover/sigterm_leaves_mirror_stale.py`, which depends on timing.

**Cost.** The alert waits for the longest running handler.

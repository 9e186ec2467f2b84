# A deleted host's login blocks moves

A model that had not written the code found it. A host that was deleted while it was logged in to both controllers keeps a new
host of its name from moving volumes, until that one has logged in to and out of both. It is still open.

**Cause.** The recorded logins are keyed by name, and the deletion does not erase them.

**Fix.** None yet.

**Test.** `tests/reproducers/iscsi/stale_login_blocks_move.py`, which is expected to fail.

**Cost.** None.

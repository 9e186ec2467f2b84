# An expiry after a move failed the unanswered writes

A model that had not written the code found it. A gateway was cut off with a write in flight, its volume moved, and its session expired. The
write got EIO.

**Cause.** The pool [kept the results](2642-an-expired-session-failed-writes.md) only of a session with a volume attached, and the move had
removed the claim from the source.

**Fix.** It also keeps those of a session whose process has had a request journaled, which every attach is.

**Test.** `tests/reproducers/clients/expiry_after_move_fails_writes.py`.

**Cost.** Expired sessions that have only sent commands count towards the 4,096 too.

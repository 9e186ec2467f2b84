# A dead process's retry landed after its successor's write

A model that had not written the code found it. A library process repeated a timed-out write and died. The write replaced its successor's.

**Cause.** The `resume_writes` that follows a timeout ended the suspension that the successor's attach had set, and the retry was sent behind it.

**Fix.** No request is issued between that command and its reply.

**Test.** `tests/reproducers/clients/retry_after_timeout_lands_after_successor.py`.

**Cost.** One round trip after a timeout.

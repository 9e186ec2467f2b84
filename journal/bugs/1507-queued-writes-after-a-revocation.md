# Queued writes started after a revocation had returned

A model that had not written the code found it with `host finish-rotation` and `host set-nqn`, while NVMe writes waited for a volume's limit.

**Symptom.** One to three writes were applied after a snapshot that followed the command.

**Cause.** The pool keeps the session in these cases, and the target noticed the change only at its next PDU or tick.

**Fix.** Before the router answers a command, both targets apply the new view, and cancel the requests of each connection that it revokes.

**Tests.** `queued_writes_outlast_revocation.py` and `NoQueuedWriteStartsAfterTheChangeOfItsNqnIsAnswered`.

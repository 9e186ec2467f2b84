# A heartbeat cancelled every move

**Found** by a model that had not written the code.

**Effect.** No move succeeded under an NVMe host that sent only a Compare and Write every 3 s.

**Cause.** Only the host's next command acknowledges a completion, and that command began a new entry. So one existed in every hold of 150 ms.

**Fix.** After the second such hold, the source delays new COMPARE AND WRITE commands until no entry is left, for at most 5 s. The cutover follows at once.

**Cost.** In such a move those commands wait for up to 7 s, at most twice.

**Tests.** `HeartbeatWithoutOtherCommandsDoesNotCancelTheMove` and `moves/nvme_heartbeat_cancels_every_move.py`.

# An expired session failed its unanswered writes

A model that had not written the code found it. A gateway that was cut off for longer than `session.expiry` returned EIO for the write in
flight.

**Cause.** The expiry erased the session's results, so the client could not tell whether it may repeat the write.

**Fix.** From feature level 4 the pool keeps the last 4,096 sessions that expired with a volume attached, and returns their results with the
next grant. The client finishes the executed writes and repeats the others. It first sends a command, which the pool refuses to an outdated
copy of the process.

**Test.** `tests/reproducers/clients/unfenced_process_gets_errors.py`, `PoolClientTest` and `SessionTableTest`.

**Cost.** About 60 bytes of metadata for each such session, and one for each of its unanswered requests. Beyond that number, writes in doubt
still fail. So does the next attach of a process that had no session when over 32 lifted fences were merged: the merged fence cannot tell it
from the processes that they had fenced.

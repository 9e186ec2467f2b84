# A damaged record passed for a torn one for 100 ms

**Found** by a model that had not written the code. In a quiet pool, a write that was damaged in both local logs 50 ms after its acknowledgement was dropped silently. The documented window is 10 ms.

**Cause.** Only the next request or heartbeat wrote the committed position to the log's header.

**Fix.** Each commit writes the owner's header, at once or when 10 ms have passed since the last write.

**Cost.** At most 100 header writes per second, as before.

**Tests.** `TheHeaderHasTheLastCommitOfAQuietPoolAfter10Milliseconds` and `damaged_record_passes_for_torn_after_10_ms.py`.

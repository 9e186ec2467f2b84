# Equal commands of a healthy host were taken for retries

The iSCSI conformance test and a model that had not written the code found it.

**Symptom.** On a shared volume, a write or trim that equalled the host's previous one got a final error: on a second session or queue without
any fault, and after a takeover. An equal COMPARE AND WRITE got that error instead of MISCOMPARE.

**Cause.** Every equal command was refused as [a possible retry](1950-a-retry-after-another-hosts-write.md) until the delivery of the original's
status was proven, although the proof was about to arrive, or the repetition was invisible.

**Fix.** `RetryGuard` takes the first of these answers. Each is correct for a retry and for a new command.

| Evidence | Answer |
|---|---|
| It arrives on the original's connection, where the host has got a final status or will get one | It is new |
| No read, comparison or snapshot has seen the original, or no other host has changed its data | It is applied. The original can count as never applied. |
| The proof arrives within 5 s, also from a former owner. The host's other sessions get a ping at once. | It is new |
| A write replaces its whole range in that time | Success without a record: a new command takes effect just before that write |

The first read of an entry's range is journaled as an `ObservedRange`, so that a new owner knows of it.

**Tests.** `new_shared_write_on_other_session_fails.py`, `new_shared_write_on_other_queue_fails.py`, `IscsiUnacknowledgedWriteTest` and
`AnEqualWriteOnAnotherSessionWaitsForTheAcknowledgement`. `OnlyAnUnacknowledgedWriteIsRefusedAfterAnotherHostsWrite` now reads the first write, because
its retry is otherwise invisible.

**Cost.** One record and one commit for a read of data whose status is unacknowledged. While a command waits, so do the host's later writes of that volume.

**Left.** Without any such evidence the command still fails, because no node can tell these histories apart. In both, host 1 writes A, the owner
crashes after sending the status, host 2 reads A and writes B, and host 1 sends A.

1. The status was lost. Applying A makes one write visible both before and after B.
2. Its acknowledgement was lost. Success without effect loses a new write.

Delaying B helps only a host that retries during the delay, and would pause contended writes at each crash.
`new_shared_write_after_crash_fails.py` shows the second history, and is expected to fail.

# A write on an abandoned NVMe queue landed late

A model that had not written the code found it.

**Symptom.** A host closed one I/O queue, retried a write on another and overwrote it. TCP then delivered the original, which undid the newer write.
Linux always abandons all queues.

**Cause.** Only associations were fenced. NVMe/TCP has no ping with which the target could ask whether the host still uses a queue, and the FIN can
follow the command by a round trip.

**Fix.** `WriteHistory` keeps an association's last 4,096 writes. A write gets Internal Path Error if, since its queue was last known to be in use,
another queue has sent an equal write and a different one has overlapped that. Repeating the write, or sending more
commands than the queue holds, shows that the queue is in use. To refuse all data in capsules instead would cost every small write a round trip.

**Tests.** `write_of_abandoned_nvme_queue_lands_late.py`, `AWriteThatMayBeTheOriginalOfARetryMustBeRepeated` and
`AnOverflowOfTheHistoryRefusesNoWrite`.

**Cost.** With several queues: one XXH3 pass for each write and about 270 KiB for each association.

**Left.** A write is refused at most twice in a row on one queue, so that concurrent equal writes cannot exhaust the host's retries.
An original that arrives more than 4,096 writes after its retry is applied.

**Open.** `nvme/very_late_write_of_abandoned_queue_applies.py` shows what is left, and is expected to fail.

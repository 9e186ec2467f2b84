# A resync erased an acknowledged record

**Found** by a model that had not written the code, before any release had the bug. Without `journal.sync`, and with 12 cores for each pool, the pair link failed briefly, and the owner lost power during the resync.
The partner's journal had a gap, and 60% of the acknowledged blocks were lost.

**Cause.** A resync resets the partner's head to the checkpoint, and stores equal bytes over the records that it has acknowledged. A receiver that closes while a thread has stored bytes beyond the head
[erases the header there](../7000-a-second-mirror-connection.md). That was excluded only for a fallback, but the records before `disk_log_start` are in the two journals alone, too.

**Fix.** No thread stores in the ring until the head has reached the mailbox record's `committed`. The record is used instead of the ring's former head, because an earlier interrupted resync has lowered that.

**Cost.** The partner's loop copies that part of a resync itself, as in 0.2.0. Not measured.

**Tests.** `NoThreadStoresAmongTheCommittedRecords`, and `journal/interrupted_resync_erases_acknowledged_record.py` on the real programs.

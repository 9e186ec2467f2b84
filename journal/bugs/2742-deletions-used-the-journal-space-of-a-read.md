# Deletions used the journal space that a read needed

A model that had not written the code found it. With a full journal, 16 `volume delete` commands made a read of a shared volume wait for a checkpoint.

**Cause.** The read's `ObservedRange` record shared its reserve with the sessions of administrators.

**Fix.** While the pool tracks a request of an NVMe or iSCSI host, two more blocks are reserved, which only that record can use.

**Test.** `tests/reproducers/store/shared_read_waits_for_full_journal.py`.

# Reads of stock hosts waited for a full journal

A model that had not written the code found it.

**Symptom.** After a takeover with a full journal, an NVMe host's read waited until the disks recovered. A gateway's read did not.

**Cause.** A stock host gets a new pool session in each epoch and at each connection. Its front end executed nothing until the two records
of that session were committed.

**Fix.** After 1 s without a session, `PoolSession` lets reads start. The pool checks them by the host's credential, mapping and
reservations. Every other request waits in the session, in order, and can be aborted there. RESERVE(6) gets BUSY, because it depends on the
session's writer claim.

**Tests.** `reads_wait_for_full_journal.py` and `HostsReadWhileTheirSessionsWaitForAFullJournal`.

**Cost.** None.

# A preemption missed an iSCSI write that awaited its data

A model that had not written the code found it with PREEMPT AND ABORT and a session that had a new ISID, and with a plain PREEMPT.

**Symptom.** The loser's data arrived after the winner had written and released, and overwrote the winner's write.

**Cause.** The pool, NVMe and SCSI each decided which writes a preemption ends. SCSI chose only the registered nexus, and only for PREEMPT AND ABORT.

**Fix.** `PersistentReservationTable` decides once, when it applies the change, and all three follow `aborts_writes`. A release that comes before a front end
has seen the event no longer changes the decision.

**Tests.** `preempt_and_abort_misses_unregistered_path.py` and `PreemptionEndsAnExcludedWriteOnAnUnregisteredPath`. The fix has no cost.

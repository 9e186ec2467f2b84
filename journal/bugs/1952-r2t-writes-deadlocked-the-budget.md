# Writes that need an R2T deadlocked the memory budget

A model that had not written the code found it.

**Symptom.** When 200 hosts resent large writes, none completed, and their sessions were closed again and again.

**Cause.** Immediate data filled the budget beyond the point at which a Data-Out PDU could be received.

**Fix.** An R2T follows the grant of a `BufferLease` for the whole command, so its data never waits. Leases and immediate data stay below the level at
which an idle connection is admitted. A write whose immediate data does not fit gets TASK SET FULL, or BUSY if its session has no other transfer. It
cannot wait in the socket, because the data of earlier commands follows it.

**Tests.** `write_burst_with_r2t_deadlocks_memory_budget.py` and `LargeTransfersBeyondTheMemoryBudgetAllComplete`.

**Cost.** Hosts repeat such writes. A session has at most 8 MiB of requested data.

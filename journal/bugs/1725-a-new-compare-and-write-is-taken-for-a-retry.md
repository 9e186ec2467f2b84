# A new COMPARE AND WRITE was taken for a retry

A model that had not written the code found it.

**Symptom.** After a takeover or a new login, a command that equalled the host's earlier successful one got HARDWARE ERROR instead of MISCOMPARE.

**Cause.** The entry of a successful command outlasted the delivery of its status.

**Fix.** A `DeliveredReplies` record removes it. An iSCSI host proves delivery with ExpStatSN, for which it gets a ping. NVMe has no such field, so
the proof is TCP's acknowledgement and a later command of the association. After a handover, the former owner passes these proofs on in its
heartbeats. An equal command waits up to 5 s for them. A host's orderly departure removes all its entries.

**Tests.** `new_compare_and_write_gets_hardware_error.py`, `AFormerOwnerForwardsTheAcknowledgementOfAStatus` and
`AnEqualOperationIsARetryOnlyUntilTheCompletionIsDelivered`.

**Cost.** One record for each acknowledgement.

**Left.** If the owner crashes before it has the proof, one new, equal command still gets the error.

**Open.** `iscsi/compare_and_write_after_lost_connection_fails.py` shows what is left, and is expected to fail. It loses the connection instead of the owner.

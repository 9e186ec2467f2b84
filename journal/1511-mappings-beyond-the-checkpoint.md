# A data loss discarded more LUNs than it retired

It was a documented limit. A model that had not written the code showed it with 65 mappings after the last checkpoint.

**Symptom.** After `--accept-data-loss`, a stale device's write landed in the volume that was mapped next.

**Cause.** The pool retires the next 64 LUNs of each host, and nothing bounded the discarded mappings by that number.

**Fix.** A host's 65th mapping since the last checkpoint starts a checkpoint and waits for it.

**Test.** `lun_reissued_after_accepted_data_loss.py`, which now lets that mapping time out.

**Cost.** One checkpoint for each 64 mappings of a host with an IQN. While checkpoints are stalled, so are its further mappings.

**Left.** A discarded `host set-iqn` or move can issue over 64 LUNs in one record.

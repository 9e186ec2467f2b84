# A data loss discarded more LUNs than it retired

A model that had not written the code found it.

**Symptom.** After `--accept-data-loss`, a stale device's write landed in another volume. That took 65 mappings after the last checkpoint, or the
first IQN of a host with 70.

**Cause.** The pool retired the next 64 LUNs of each host, and nothing bounded the discarded ones by that number.

**Fix.** A host's 65th mapping since the last checkpoint waits for the next, also in a move, and so does its first IQN after that many. At feature
level 4, a data loss also retires one LUN for each stored mapping that has none yet, because its host has no IQN or its volume is moving.

**Tests.** `lun_reissued_after_accepted_data_loss.py` and `discarded_set_iqn_reissues_lun.py`. No test covers the case of a move.

**Cost.** One checkpoint for each 64 mappings of a host with an IQN. While checkpoints are stalled, so are its further mappings.

**Left.** A host whose creation was discarded starts 64 LUNs later, without retired ones, so its 192nd new mapping reuses a LUN.

# Equal commands of a healthy host were taken for retries

The iSCSI conformance test and a model that had not written the code found it.

**Symptom.** Pipelined, equal COMPARE AND WRITEs of one session got HARDWARE ERROR instead of MISCOMPARE. Equal writes to a shared volume failed too.

**Cause.** Every equal command counted as a retry until the delivery of the original's status was proven.

**Fix.** `WritePath` remembers the connection of each original until that connection ends or cancels its requests. Until then, an equal command on
it is new, and so is an equal write on another queue of its NVMe association.

**Tests.** `tests/iscsi/test_conformance.py` and `new_shared_write_on_other_queue_fails.py`.

**Cost.** If an NVMe host abandons a single queue that the target still sees open, its retry can undo another host's write.

**Left.** A new, equal write on another iSCSI session still fails: `new_shared_write_on_other_session_fails.py`.

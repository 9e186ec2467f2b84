# A retry counted as new while its original's connection was open

A model that had not written the code found it by reading.

**Symptom.** An NVMe host missed a completion on one queue and retried the write on another. On a shared volume, that undid another host's write.

**Cause.** An equal write of one association counted as new while the original's queue was open. So did a SCSI command on the original's
session after an abort between its parts, and any command whose earlier parts were applied before it got a retryable status.

**Fix.** The write [waits for the proof](2250-equal-commands-were-taken-for-retries.md) that the completion was delivered. The target polls for
TCP's delayed acknowledgement every 100 ms. A command that ends without a final status reports its applied parts as abandoned.

**Test.** `retry_of_abandoned_queue_undoes_write.py`. No test covers a command of several parts.

**Cost.** Up to 150 ms for a write that equals the host's previous one on another queue, if that was read and overwritten in between.

**Left.** A host that ignores a completion which its kernel has acknowledged, and goes on using the association, sends exactly what a host with a new write does.

**Open.** `nvme/retry_after_unread_completion_undoes_write.py` shows what is left, and is expected to fail.

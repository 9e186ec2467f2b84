# Controllers that booted from an old copy served old data

**Found** by a model that had not written the code. Both controllers booted from disk snapshots that lacked many checkpoints. The pool came online without its last writes.

**Cause.** After a boot, the local log gave the journal its ID back, and the mailbox's checkpoint as its acknowledged position. If the mailbox knew of no later commit, the
scan from that checkpoint found nothing and missed nothing.

**Fix.** The log must show that it reaches the checkpoint: by its header, by the checkpoint's boundary record, or by the record after it. Otherwise the journal keeps the log's own position, and is refused like an old
copy without a boot. A log that starts at a checkpoint states that in its header first. No format changes.

**Cost.** At most one more read of 4 KiB at a boot. A copy that is newer than the checkpoint and the mailbox's committed position [still passes](../4302-two-journals-restored-from-a-copy.md).

**Tests.** `ACopyFromBeforeTheCheckpointDoesNotTakeThePoolAfterABoot`, `ALogWhoseHeaderLagsBehindTheCheckpointIsNoOldCopy` and `controllers_restored_from_old_copy_serve_old_data.py`.

# A repair without a majority outdated the shelves' original files

**Found** by `FilesOfTwoShelvesCanReturnAfterAStartWithoutThem`, once another change had shifted its timing. Two shelves started without their mailbox disks, and the owner began a checkpoint.
When the disks returned, both counted as rolled back, so the pool never had a majority again.

**Cause.** The checkpoint's record ended both repairs and revoked the shelves' earlier copies, although only one shelf could store it.

**Fix.** A record ends a repair only while the other two shelves vote. If that majority returns later, the next heartbeat writes the record.

**Cost.** None.

**Test.** `OneOfTwoMissingMailboxDisksCanReturnAfterACheckpoint`.

# A bitmap without journaled writes

**Found** by a model that had not written the code. An incremental backup of a former recovery point was wrong in 384 of 768 blocks, and so was a moved volume.
A gateway that had missed a move got a bitmap from the pool to which the volume was moving back, with 2 of 3 MiB reported as clean.

**Cause.** The store compares the block maps of the last checkpoint. `is_checkpointed` assumed that nothing writes a snapshot after the record that creates it, with one exception for a snapshot that is
marked as a recovery point. But `replication delete` removes that mark, and a move's images are written too.

**Fix.** Each generation of the journal's index knows which volumes it has data of, so the check no longer depends on how a snapshot came to be. A pool also compares no snapshot of an import that it has not activated.

**Cost.** One insertion into a small hash set for each journaled write. It was not measured alone.

**Tests.** `FormerPointIsComparedWithItsJournaledWrites` and `DestinationComparesSnapshotsOnlyAfterTheActivation`, in the simulator.

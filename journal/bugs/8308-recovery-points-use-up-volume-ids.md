# Recovery points use up volume IDs

**Found** by a model that had not written the code. By calculation, 128 volumes at `--every 2s` use a pool's 32-bit IDs in two years. The pool then refused every creation, snapshot and retained deletion.

**Cause.** Each point takes an ID for each volume, and no ID is reused.

**Fix.** Only in part. Points stop before the last sixteenth of the IDs, with a reason that names the remedy, a move to another pool. Such a pool takes no new replica, and a final point is still taken.

**Open.** The replication does not go on by itself. Reuse was examined and not built: a snapshot's UUID and lineage derive from its ID, a move pins and orders snapshots by it, and a late write is harmless only because its staging ID never returns. Wider IDs change the journal's header, the block map and the host protocol.

**Cost.** Replications stop about six weeks earlier at that rate.

**Tests.** `ReplicationRulesTest.RecoveryPointsLeaveTheLastVolumeIds`.

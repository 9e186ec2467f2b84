# Generations did not order the sources

**Found** by a model that had not written the code. A site that was lost before a failover and a failback overwrote the replica when it started again. After a cancelled reversal, `reverse` at the promoted site needed no `--undo-promotion`. Reading found a third case: a replica that was promoted within an interval of a planned switch got its source's generation.

**Cause.** Every source adopted its replica's generation, a cancellation counted as a promotion, and a replica learned of a promotion only from the next point.

**Fix.** Only a replication that has had no point adopts a generation. A release of points keeps the generation and their IDs. A cancellation keeps the generation, an undone promotion gives it up, and a promoted source sends a point at once. A replica refuses a full copy from a sender of 0.2.0 once its source has stated a later release.

A random replication ID was considered. It would not separate the two sources, which descend from one replication.

**Cost.** Feature level 6, and one more update after a promotion. If the returning site and either other site run 0.2.0, their messages equal those of a rightful full copy, and only `remote export --rotate` separates them. Two replications that were created independently with one name and credential still take turns.

**Tests.** `ReturningSourceTest`, `RecoveryPointTest`, `ReplicationRulesTest`.

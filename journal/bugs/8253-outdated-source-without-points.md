# An outdated source without points overwrote the replica

**Found** by a model that had not written the code. A source from before a failover was refused until its pool filled and its volume moved. It then overwrote the replica.

**Cause.** A source of generation 0 without points and released IDs counted as newly created, and a move omits the released IDs.

**Fix.** It counts as new only if it also started no earlier than the replica's creation or last promotion. A move keeps that time.

**Cost.** The comparison uses two sites' clocks. If the source's clock is behind, a replication that is created again right after a promotion is refused, and must be created again later. If the old source's clock was ahead by more than the time from the creation to the failover, the bug remains. A stored flag would need no clock.

**Tests.** `SourceWithoutPointsTest.DoesNotOverwriteTheReplicaOfALaterSource`, `tests/reproducers/replication/outdated_source_without_points_overwrites_replica.py`.

# Hosts read a moving replica

**Found** by a model that had not written the code. A mapped host could read a replica during its move, and cache an old recovery point.

**Cause.** The exception for the move's copier admitted every reader.

**Fix.** Only the sessions of the move's mover and copier are admitted.

**Cost.** None known. After a takeover the mover must start a new round, as it did before.

**Tests.** `MovedReplicationTest.OnlyTheMoverReadsAMovingReplica`.

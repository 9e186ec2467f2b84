# Recovery points for data that the replica lacked

**Found** by a model that had not written the code. After a reversal without a common point, both sites listed the time of `reverse`, and `promote` printed it for volumes without any write of the other site. A source listed a point for a volume that it had added and not sent. A cancelled reversal printed the current time.

**Cause.** The time of the newest snapshot was reported, whichever site had written it and whichever volumes it had. The sender compared only the number of volumes.

**Fix.** Such a base has the time 0, so both sites, also one of 0.2.0, list `first_copy`, and `promote` and `test` are refused. The source's pool reports a time only if that point has every volume's UUID, and the sender starts an update as soon as it lacks one. A cancellation states no point.

**Cost.** Feature level 6. After the loss of the source during that full copy, the old contents need `replication delete` instead of `promote`.

**Tests.** `RecoveryPointTest`.

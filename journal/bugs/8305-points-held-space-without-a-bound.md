# Points held space without a bound

**Found** by a model that had not written the code. Each full copy from a nearly full source left a snapshot at the destination, until its hosts got ENOSPC or the quota stopped the updates. A token's backup kept a point forever. A moving source refused writes rather than release its points. A point that did not fit was retried forever.

**Cause.** The destination could not tell a source that had released its points from one that had lost data. Any mapping retained a point, a move refused `release_points`, and only a sent point had a successor.

**Fix.** The source keeps the IDs of released points, and an update that names the replica's newest supersedes it. A token's mapping retains nothing. A release during a move hands the snapshots to that move. A point that could not be stored or read is replaced after an interval, and at least four times the duration of the failed attempt.

**Cost.** Feature level 6. A move omits the released IDs, because its destination may be older, so a full copy after both still leaves one snapshot.

**Open.** A full copy needs space beside the replica (`full_copy_never_fits_destination.py`). If all blocks differ, no order of writes keeps a whole recovery point in less. Skipping equal blocks would help otherwise, and was not tried.

**Tests.** `ReplicaAttributesTest`, `FullPoolReplicationTest`, `MovedReplicationTest.MovingSourceReleasesItsPoints`.

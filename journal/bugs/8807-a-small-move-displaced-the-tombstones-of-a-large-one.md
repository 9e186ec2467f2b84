# A small move displaced the tombstones of a large one

**Found** by a model that had not written the code.

**Effect.** `pair drain` moved a group with over 16,384 snapshots and then one volume. Idle gateways of the group could no longer follow, and failed.

**Cause.** A move's own items counted toward the 16,384 further ones that displace its tombstones.

**Fix.** From feature level 6, only those of later moves count.

**Cost.** A pool keeps the tombstones of one more move.

**Tests.** `OnlyLaterMovesDisplaceTombstones` and `moves/drain_fails_idle_reader_of_snapshot.py`.

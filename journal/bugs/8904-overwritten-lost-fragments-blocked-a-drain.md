# Overwritten lost fragments blocked a drain

**Found** by a model that had not written the code. A row of a compressed volume was damaged beyond its parity, and the host overwrote the listed ranges. `loss list` became empty,
but the segment stayed allocated, so `disk retire-shelf` never returned and the scrub kept its lost row.

**Cause.** An unreadable fragment has no readable key, so garbage collection can rule it out only by its dead mark. That is set when the new entry leaves the buffers, as in [8902](8902-a-deleted-snapshot-freed-no-compressed-space.md).

**Fix.** A transaction flushes the path of each location entry that it replaces or erases, if the block is a suspect of the loss monitor and its family is compressed.

**Cost.** One lookup for each written block while the pool has suspects, and a leaf write for each suspect. A fragment that was overwritten before its row was lost is no suspect, and still waits for a flush.

**Tests.** `CompressedDamageTest.TrimOfAnUnreadableFragmentFreesItAtOnce`, and `tests/reproducers/disks/overwritten_lost_fragments_block_drain.py`.

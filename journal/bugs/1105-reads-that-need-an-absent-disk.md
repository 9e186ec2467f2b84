# One read that waited for a shelf stopped all writes

**Found by** two models that had not written the code. With one latently corrupt block and another shelf down, all writes of the pool hung after a host read
that block, overwrote one of its sectors, or after garbage collection reached it. `status` named no obstacle.

**Cause.** The read waited for the shelf inside the store. A host's read pins its checkpoint, and the next checkpoint waits for that pin. The other two reads
are part of the checkpoint itself.

**Fix.** While a checkpoint could succeed and the disks' states have been unchanged for 2 s, such a read fails with `kUnavailable`. Checkpoints treat the block
like any unreadable one: it stays in place, becomes a base, or is detached. The pool starts a host's read again from the journal, because a later checkpoint
can hold a snapshot's blocks under another volume ID. The loss monitor publishes no survey that met such a read, and nothing is cancelled during `loss discard`.

Keeping only the segments of a waiting read was rejected: a read that waits for a map page can need any segment.

**Tests.** `AbsentDiskTest`, `UnavailablePageTest`, `test_read_that_needs_an_absent_shelf_outlasts_checkpoints`, and in `tests/reproducers`:
`store/waiting_read_stops_all_writes.py`, `store/sector_write_to_damaged_block_stops_all_writes.py`, `disks/garbage_collection_of_damaged_block_stops_writes.py`.

**Cost.** A waiting read ends up to 250 ms after its disk has returned.

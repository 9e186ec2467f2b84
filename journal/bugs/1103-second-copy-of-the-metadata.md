# One bad sector and one lost shelf lost the pool

**Found by** a model that had not written the code; entry 0722 had admitted the risk. One sector of the volume catalog was latently corrupt,
all nodes crashed, and another shelf returned empty. The pool stayed offline for good.

**Cause.** The manifest and the runs had one erasure-coded copy, and losing a shelf uses up all parity.

**Fix.** From feature level 4 each of them is appended twice, in different stripes. A read of a damaged row waits for absent disks instead of
failing, so the second copy is read after 250 ms, and block by block if both copies are incomplete. Rereading the runs periodically
would only have shortened the window.

**Tests.** `RecordRunsTest.StoreOpensWithAnyOneDamagedBlockAndWithoutAShelf`, `tests/reproducers/disks/latent_metadata_damage_and_shelf_loss_lose_pool.py`.

**Cost.** Metadata takes twice the space and writes, and a checkpoint has up to three more stripes. A pool that lacks the space continues with one copy.
`SnapshotDeletionTest` exceeded its limit of 32 blocks per checkpoint by 1%, and now runs at level 3.

**Not covered.** Map pages still have one copy. The same two faults make the blocks below one page unreadable, which for a root is all of them.

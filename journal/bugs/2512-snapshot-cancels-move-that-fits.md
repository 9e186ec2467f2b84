# A snapshot cancels a move that fits

A model that had not written the code found it.
The mover asks for 144 MiB for a reserved volume that needs 120. 0f52b9cf caused it.

**Cause.** `SnapshotFollower::apply_changes` counts the blocks written since the newest snapshot as shared.

**Fix.** The mover subtracts the blocks that the volume's image and its temporary snapshot have allocated in the ranges that changed since.

**Test.** `tests/reproducers/manager/snapshot_cancels_move_that_fits.py`.

# A reserved volume's own blocks counted twice

**Found by** a model that had not written the code. A reserved volume was cloned and the clone trimmed. Another volume then got `ENOSPC` with 34 of 64 MiB free.

**Cause.** The promise subtracted only the blocks of layers with one reader. A block in a shared layer that every other reader has hidden was both used and reserved.

**Fix.** `SharedSpaceMeter` counts the shared blocks of each reserved volume in the background. Unlike the exclusive blocks, which a trim reduces, that count
is a safe bound until the volume is copied again. A request that would be refused waits up to 5 s for a new pass, so a takeover changes no answer in a pool whose
pass is shorter than that.

**Tests.** `SpaceTest.BlocksThatACloneHasTrimmedAreNotReservedAgain`, `tests/reproducers/store/reserved_volume_counts_own_blocks_twice.py`.

**Cost.** One scan of the family per reserved volume with shared blocks, paced to 2% of the store thread's time, or 10% while requests are refused.

**Not covered.** `volume reserve` still requires free space for such blocks, because only volumes that are already reserved are measured.

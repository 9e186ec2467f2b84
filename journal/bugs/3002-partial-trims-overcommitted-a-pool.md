# Partial trims overcommitted a full pool

A model that had not written the code found it. While checkpoints were slow, a host trimmed the only written sector of 2,048 blocks and wrote it again.
Another volume then wrote 8 MiB to the full pool of 64 MiB, which ended with 72 MiB used or reserved. The fix of
[2510](2510-unaligned-trims-of-holes-fill-pool.md) caused it. b565d36 refuses those 8 MiB.

**Cause.** `SharingResolver` reports a partly zeroed block of the store as exclusive, so `try_allocate_blocks` admits a later write to it as an overwrite.
`deallocate_zero_blocks` then freed the block, and the write kept its discount. The space counted as free until the checkpoint of the write.

**Fix.** `SpaceAccount` remembers each discounted block whose latest generation only zeroes part of it. If a checkpoint deallocates such a block,
the first later write to it counts as growth from then on. No overwrite waits or fails because of that. A new owner has no discounts.

**Test.** `SpaceTest.BlocksThatAreRewrittenAfterPartialTrimsKeepTheirSpace` and `tests/reproducers/store/partial_trims_overcommit_pool.py`.

**Cost.** In an almost full pool whose journal has a trim or a volume operation, a measured overwrite searches the journal's index a second time.

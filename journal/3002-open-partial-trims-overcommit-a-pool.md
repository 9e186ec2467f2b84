# Partial trims overcommit a full pool

A model that had not written the code found it. While checkpoints were slow, a host trimmed the only written sector of 2,048 blocks and wrote it again.
Another volume then wrote 8 MiB to the full pool of 64 MiB, which ended with 72 MiB used or reserved. The fix of
[2510](2510-unaligned-trims-of-holes-fill-pool.md) caused it. b565d36 refuses those 8 MiB.

**Cause.** `SharingResolver` reports a partly zeroed block of the store as exclusive, so `try_allocate_blocks` admits a later write to it as an overwrite.
`deallocate_zero_blocks` then frees the block, and the write keeps its discount. The space counts as free until the checkpoint of the write.

**Fix.** None yet. A checkpoint could keep an all-zero block that a later generation writes, or the account could withhold the freed bytes until the records
that were admitted before that checkpoint's end are checkpointed too.

**Test.** `tests/reproducers/store/partial_trims_overcommit_pool.py`, which is expected to fail.

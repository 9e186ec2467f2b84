# Unaligned trims of holes used space

A model that had not written the code found it.
4,200 trims of an empty volume filled a pool of 16 MiB. b565d36 has it too.

**Cause.** A checkpoint stored every partly zeroed block. Admission looks for holes at the edges of a range only when space is already short.

**Fix.** A checkpoint deallocates a block that the journal only zeroes and that is then all zero. Until then the block keeps its earlier
allocation, for admission and for block status. Looking the edges up at admission would have made each unaligned trim wait for the store.

**Test.** `tests/reproducers/store/unaligned_trims_of_holes_fill_pool.py`.

**Cost.** A write that lacks space also waits for the checkpoint of earlier partial trims.

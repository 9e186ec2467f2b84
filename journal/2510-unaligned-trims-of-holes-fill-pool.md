# Unaligned trims of holes use space

A model that had not written the code found it.
4,200 trims of an empty volume filled a pool of 16 MiB. b565d36 has it too.

**Cause.** `try_allocate_blocks` looks for holes at the edges of a range only when space is already short.

**Fix.** None yet.

**Test.** `tests/reproducers/store/unaligned_trims_of_holes_fill_pool.py`, which is expected to fail.

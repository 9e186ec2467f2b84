# Trims of shared blocks fail in a full pool

A model that had not written the code found that trimmed clones filled the disks with hole entries. Since that fix, such a trim can get ENOSPC.

**Cause.** The pool must remember which shared blocks each clone has trimmed. Clones take no space, so no fixed allowance holds that for any number of them.

**Fix.** None. Refusing is the only safe answer unless a clone reserves its worst case when it is created, which would refuse clones in a full pool instead.
Storing a long trim as one range would cover `mkfs`, but not scattered trims.

**Test.** `tests/reproducers/store/trims_of_shared_blocks_fail_in_full_pool.py`, which is expected to fail.

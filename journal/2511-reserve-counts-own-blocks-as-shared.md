# `volume reserve` counts unshared blocks as shared

A model that had not written the code found it.
A reservation that needs no space is refused after a clone has overwritten the shared blocks. b565d36 has it too.

**Cause.** `select_measured_volumes` measures only volumes that are already reserved.

**Fix.** None yet.

**Test.** `tests/reproducers/store/reserve_counts_own_blocks_as_shared.py`, which is expected to fail.

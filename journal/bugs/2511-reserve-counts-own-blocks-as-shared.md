# `volume reserve` counted unshared blocks as shared

A model that had not written the code found it.
A reservation that needs no space was refused after a clone had overwritten the shared blocks. b565d36 has it too.

**Cause.** `select_measured_volumes` measured only volumes that were already reserved.

**Fix.** A volume whose reservation lacks space is measured too, at once and for an hour. The command waits up to 5 s for the result,
and a repetition uses a later one.

**Test.** `tests/reproducers/store/reserve_counts_own_blocks_as_shared.py`.

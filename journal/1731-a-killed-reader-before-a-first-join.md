# A killed reader still blocks writers after a first join

A model that had not written the code found it. After a killed reader, a second host's first attach or a new mapping makes a
gateway in a PID namespace refuse its later writers of a shared volume. It is still open, and b565d36 does not have it.

**Cause.** `may_write_access_have_changed()` is true if the earlier count has no shared join.

**Fix.** None yet. The rule that caused it stays, because it prevents lost writes.

**Test.** `tests/reproducers/clients/killed_reader_blocks_writers_after_first_join.py`, which is expected to fail.

**Cost.** None.

# A removed pair blocked a named instance

A model that had not written the code found it. A library process with an `instance_name` followed its volume out of a pair, which was then drained,
removed and stopped. `open_volume` in a pool that an earlier run had used then failed with `kTimeout`. b565d36 does not have it.

**Cause.** `PoolClientSet` keeps the client of every pool that it has used, and `check_sessions()` counted the removed pool as silent for the rest of
the process.

**Fix.** The set counts the volumes' clients in each pool. A pool that all have left is still asked, but need not answer: it confirmed the session when
the last one left, and a successor that opens one of those volumes fences the process in the volume's present pool. A pool in which an opened volume
was deleted must still answer.

**Test.** `tests/reproducers/clients/removed_pair_blocks_named_instance.py`.

**Cost.** A process that is cut off from such a pool misses a successor that has opened none of its volumes and shares only that pool with it, as it
does a successor that shares no pool.

# Open: a removed pair blocks a named instance

A model that had not written the code found it. A library process with an `instance_name` followed its volume out of a pair, which was then drained,
removed and stopped. `open_volume` in a pool that an earlier run had used then failed with `kTimeout`. b565d36 does not have it: fb444bc8 added the
check.

**Cause.** `PoolClientSet` keeps the client of every pool that it has used, and `check_sessions()` counts the removed pool as silent for the rest of
the process.

**Not fixed, and not tried.** The check could leave out a pool whose volumes the process has all followed elsewhere, because a successor fences it
there.

**Test.** `tests/reproducers/clients/removed_pair_blocks_named_instance.py`, which is expected to fail.

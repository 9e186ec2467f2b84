# Open: a removed pair blocks a named instance

A model that had not written the code found it. A library process with an `instance_name` followed its volume out of a pair, which was then drained,
removed and stopped. `open_volume` in a pool that an earlier run had used then failed with `kTimeout`. b565d36 does not have it: fb444bc8 added the
check.

**Cause.** `PoolClientSet` keeps the client of every pool that it has used, and `check_sessions()` counts the removed pool as silent for the rest of
the process.

**Not fixed.** 8d29e932 left out a pool whose volumes the process had all followed elsewhere. That [lost a write](3250-a-move-back-let-a-predecessor-fence-its-successor.md)
after a move back, and was undone. The check could leave out only the pools that a manager no longer lists.

**Test.** `tests/reproducers/clients/removed_pair_blocks_named_instance.py`, which is expected to fail.

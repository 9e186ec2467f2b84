# Open: a drain fails after a failover to an older manager

A model that had not written the code found it. One of two managers had been upgraded from b565d36. It returned the plan of a drain, and stopped during the first move.
The other completed that move, and refused the next with `unknown member 'from'`. The drain exited with 1.
The fix of [3042](3042-a-drain-moved-another-pairs-volume.md) caused it.

**Cause.** `move_group` sends `from` if the plan has `pair`, but each request chooses its manager anew.

**Not fixed, and not tried.** The command could repeat a move without `from` after that refusal.

**Test.** `tests/reproducers/manager/drain_fails_after_failover_to_older_manager.py`, which is expected to fail.

# A timed-out write followed a write in another pool

Found by a model that had not written the code. A library write failed with `kTimeout`, a later write of the same `Cluster` to another pool succeeded, and then the first one was applied.

Cause: the barrier was the next journaled request of the same session, so it existed only within one pool.

Fix: after a write has timed out, its client sends a command to that pool. Writes to the `Cluster`'s other pools wait for the reply, within their own timeouts. Reads do not wait.

Tests: `tests/reproducers/clients/timed_out_write_follows_write_in_other_pool.py`, `tests/reproducers/clients/timed_out_write_applies_after_write_to_another_pool.py` and `PoolClientGroupTest`.

Cost: with `request_timeout`, a pool that goes offline under a write stops that `Cluster`'s writes to all pools until it returns.

# A fenced process fenced its successor in another pool

Found by a model that had not written the code. A library process that a namesake had fenced opened a volume in a pool that it had not used. It wrote there, and its successor failed.

Cause: each pool orders incarnations by their sessions, and `kFenced` ended only the client of one pool.

Fix: `kFenced` from any pool fails the whole `Cluster`. Before a named process first uses a pool, it asks the pools in which it has a session, so
that it learns of a fence that it has not met yet. Start times were not used, because the answer would depend on clocks.

The question waits up to 5 s, and skips a pool that is known to be offline. A process that cannot reach the pool in which it was fenced can therefore still replace its successor in another. The
successor then fails in every pool.

Tests: `tests/reproducers/clients/fenced_instance_fences_its_successor.py` and `PoolClientGroupTest`.

Cost: one round trip for a named process's first volume in each further pool.

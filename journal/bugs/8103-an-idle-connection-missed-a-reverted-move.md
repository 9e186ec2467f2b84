# An idle connection missed the reversion of a move

A model that had not written the code found it. One of a client's two connections wrote to a move's destination, which then lost its journals. The other read the old data in the source without an error.

**Cause.** Each thread of a gateway follows moves by itself. One that has not followed a reverted move sees no change.

**Fix.** The threads share a `MoveHistory`. A client that is behind another sends no request to its pool. If that pool then has no redirect, or one of another
move, the request fails with `kDataLoss`. Passing the first thread's error on would not do: that thread may be idle, or wait for a dead pool.

**Cost.** One atomic load for each request.

**Tests.** `ClientThatHasNotFollowedARevertedMoveFailsWithItsSibling`, and `clients/idle_connection_misses_rollback_of_move.py`.

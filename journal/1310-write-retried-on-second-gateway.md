# A write that is retried on a second gateway can land late

A known limit, which a model that had not written the code reproduced. It is still open.

A client stays connected to a paused gateway, repeats its unanswered write on a second gateway, and overwrites the block there. The first gateway then applies the old write.

To the first gateway that write equals one from a client that still waits for it, and a Unix stream socket does not tell when it was sent. These options were examined and not built:

| Option | Why not |
|---|---|
| Fail every write that the pool has suspended | Any attach of a second gateway or library client would give a database an error. A retry on a connection that has written before suspends nothing. |
| Fail such a write only if it has waited long | The answer would depend on a clock, and a takeover would cause errors. |
| One writing gateway for each unshared volume | Closes it, but withdraws the promise that a writer's other processes may write. |

Test, expected to fail: `tests/reproducers/admitted/write_retried_on_second_gateway_lands_late.py`.

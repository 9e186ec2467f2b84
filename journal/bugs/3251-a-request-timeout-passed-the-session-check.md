# A request timeout passes the session check

A model that had not written the code found it. A library process with an `instance_name` and a `request_timeout` of 2 s was cut off from the pool in
which a successor had fenced it. It opened a volume in another pair, fenced its successor and overwrote its write. b565d36 has it too.

**Cause.** `check_sessions()` waits 5 s and counts every finished query as an answer. `send_session_query()` ignores the result, also `kTimeout`.

**Fix.** A query that has timed out counts as unanswered.

**Test.** `tests/reproducers/clients/request_timeout_lets_predecessor_fence_successor.py`.

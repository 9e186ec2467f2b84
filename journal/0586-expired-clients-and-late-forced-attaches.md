# Expired clients and late forced attaches

## An expired client

An expired session leaves its writer attached, so that a paused process keeps its claim. But another process
with the same identity released that claim when it exited, and nothing fenced the paused one. It could write
after another machine had written and detached.

| Option | Result |
|---|---|
| Keep the claim while it has an expired client | A crashed process would hold the volume until an operator releases it. |
| Fence the identity's clients up to the expired ID | Also fences older processes that run, and the gateways of that boot. |
| Refuse a new session if the writer has changed | Misses a snapshot restore after the release. |
| Store the IDs of the expired clients | Chosen. They are fenced when their writer is detached for any reason. |

The IDs stay in their pool, where they also keep such a client from following a move. A client that has not
written since a move is unknown to the destination, so a release there does not fence it.

## A forced attach

A dead process's forced attach could arrive after its successor's attach, and fence the successor. The pool
cannot know which sessions have one in flight, so every attach now suspends the forced attaches of all other
sessions, as in entry 0540. A running client resumes and repeats its own, which costs it two round trips.
Clients of f8caeae do that without a change.

Comparing client IDs was rejected, because a standby's session is older than that of the process it succeeds.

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

The IDs stay in their pool, where they also keep such a client from following a move.

## A client that has not followed a move

The destination does not know such a client, so a release there did not fence it either.

| Option | Result |
|---|---|
| Fence the followers when their imported writer is detached | Fences a running process whose sibling follows first and exits. |
| Fence the writer's existing clients when another writer takes the claim | Also fences a gateway that followed, and detached in order. |
| Refuse only that writer's followers from then on | Chosen. The import marks the volume, and the first change of writer sets a lifted fence that covers no client of this pool. |

The admission query and the attach are separate requests, so a writer repeats the query after its attach.
Clients of f8caeae do not, which leaves them a pause between the two. The destination cannot tell a reader from
a writer, so it also refuses a late reader of the replaced boot.

## An emptied or restored etcd

`pool create` must work before any pool exists, so it cannot require that the catalog has caught up. It attempts
that first, and then reads the stored catalog. Other pools restore the membership, but not the lost pool's volume names.

## A forced attach

A dead process's forced attach could arrive after its successor's attach, and fence the successor. The pool
cannot know which sessions have one in flight, so every attach now suspends the forced attaches of all other
sessions, as in entry 0540. A running client resumes and repeats its own, which costs it two round trips.
Clients of f8caeae do that without a change.

Comparing client IDs was rejected, because a standby's session is older than that of the process it succeeds.

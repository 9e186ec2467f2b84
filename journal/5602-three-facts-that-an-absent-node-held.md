# Three facts that an absent node held

Three known issues gave a wrong answer because a node took the silence of another for "no".

## The revoked token

A manager was reverted together with etcd while no pool answered. Monitoring and recovery must work in that state, so it accepted a token that had been revoked.

| Option | Result |
|---|---|
| Refuse every token while no pool answers | Correct, but the console and `status` fail exactly in an outage. |
| A file on every controller and shelf | A new shelf request and a second quorum. |
| A counter in etcd and in the mailboxes | Misses a revert of only some keys, and needs its own replication. |
| The mailbox lists the versions of the last 8 revocations | Chosen. Shelves serve the mailbox while no pool is online, and a revert that loses any revocation loses the last. |

A revocation waits for a majority of each mailbox. The manager reads a majority of one, or asks both controllers, of which one was the owner. If it gets neither, it refuses the token.
This also let tokens work after a manager's restart during an outage, which used to need a majority of the pools.

Test: `test_offline_pools_accept_tokens_only_from_a_current_catalog`, and the reproducer `reverted_token_reads_status.py`.

## The refused request

[4603](4603-refusals-that-outlive-etcd.md#a-frozen-manager-after-a-refusal) fenced only the controllers that answered, because a 503 for every refused takeover of a dead controller would be useless.
But the manager can know whether a fence is needed. Each attempt now stores which controllers' fences it has read, and a refusal is final only once those of all other attempts are advanced. A first attempt, and a repetition
for a controller that was down all along, are refused as before.

Reading that code showed a second gap: the other attempt's command could arrive between the refusal and the fence, or still be running. The fence now waits for running commands, and the request runs again after it.

Test: `test_delayed_attempt_does_not_run_after_a_refusal_that_missed_its_controller`.

What remains is an attempt on a manager without etcd, where these routes must work:

1. The request is new. It must run.
2. Another manager has refused it, and could not reach the controller.

That manager and the controller have received the same messages in both. The refusing manager cannot tell 2 from a history with no other attempt, in which it must refuse.

## The overlap

A pool measured an overlap of credentials by its running time, because one clock that is ahead would fail hosts. So it missed its own outage, unless a manager ran.

A pool that starts has reserved at least two shelves, and their replies now carry their clocks. The overlap ends when the owner's clock and two shelves' have passed its end, which is the standard that a manager applies. The check
precedes the first request. A manager whose clock is behind would now have given an end that has already passed, so it takes the later of its own time and the controllers' median.

Test: the reproducer `pool_outage_extends_overlap_without_manager.py`.

What remains is a clock that is behind:

1. The pool was down for an hour, and the owner's clock has lost that hour. The overlap has ended.
2. The pool was down for a second, and the shelves' clocks have jumped an hour ahead. Ending it fails hosts.

Every node reads the same clocks and the same disks in both.

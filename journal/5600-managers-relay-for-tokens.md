# Managers relay the commands of tokens

## Problem

Every operator held the cluster secret. With it, a program can pose as a controller or a mover, so locks did not hold against an operator's account, and the audit log called everyone
"(cluster secret)". Tokens worked only for the API, and over 20 commands go to controllers and shelves instead, so that they work without etcd.

## Options

These were compared by reading the code. Only the last was built.

| Option | Result |
|---|---|
| Nodes accept tokens in the handshake, as they do hosts | Needs no manager. But a shelf or an offline pool cannot know a revocation, no pool knows whether another has locks, and a controller of 6cec25df accepts none, so an upgrade would need the secret. |
| A manager issues tickets for a minute, which nodes accept | The same for 6cec25df and for locks. A revocation takes a minute, and every workstation must reach every node. |
| A route for each command, which the manager runs | The best API. But a rolling restart runs for an hour and will restart that manager, so each needs a job with progress and resumption. |
| The manager runs the command line as a child process | Options that name files would read and write the manager's. |
| The command stays in the client, and a manager relays and authorizes each request | Chosen. All these commands use four functions, so none changed, and it works with controllers of 6cec25df. |

The cost is that a token needs a manager. So that it needs no more, the routes for recovery check a token against etcd or a pool, whichever answers: see [5602](5602-three-facts-that-an-absent-node-held.md).

## A client can send any sequence

Checks in the command line protect nothing any more. `get_request_policy` therefore classifies each request, in a switch that does not compile with a request missing. Going through them found three that the list of dangerous commands lacked:

- `disk replace` checked in the client that the disk was out of service. The shelf's `kInstallDisk` gives any disk a new ID, so six such requests would have destroyed a pool. The manager now checks the slot itself.
- `takeover --from-disk-log` ends the wait for a node that may have a newer lock.
- `takeover --accept-data-loss` writes the shelves' mailboxes from the client. That is now one relayed call.

A command also announces itself first. That is only for a clear refusal and for the audit log: without it, `giveback` with a read-only token would succeed whenever there is nothing to do.

## Locks

Any lock in the cluster guards every such command. A check of only the named pool would save little, because that pool is offline whenever the command is needed, and
an unanswered pool must count as locked. A pool's status can come from a former owner, so a count of 0 is confirmed by a query, which only the owner answers.

## Revoking descendants

| Option | Result |
|---|---|
| Delete them with their creator | More than one transaction of etcd, each replicated to the pools by itself, and a race with a creation. |
| Each record names its creators, and is valid only while they exist | Chosen. A revocation is one write, and a token that is created concurrently is invalid from the start. |

A manager of 6cec25df would ignore both the creators and the expiry, so such a record has its hash under another name.

## Reading snapshots

The role `backup` must read data, which never passes through a manager. Its token becomes a registered host, so revocation, fencing and the audit of reads needed nothing new. A host for each attachment would
use up the 16,384 names, and removing a mapping at exit would break a second backup of that snapshot. So the mappings stay, and a schedule ignores them.

The audit of reads hangs on the first read of each 2 s window of `top`'s counters, which adds one comparison to a request.

## Wrong guess

I expected a pool without shelves to answer no query, and wrote the test of the mailbox's revocations for it. Its mirror confirms the ownership check, so it answers, and refuses the token itself.

# A controller that is reverted with its memory

## Problem

An owner's VM was reverted to a snapshot with memory while its partner was down. It woke up with its
epoch and its incarnation, so the shelves let it repeat its reservation. It then wrote its old record over
the newer one on all three, and a read returned data from before an acknowledged write.

Nothing inside the VM shows a revert: the monotonic clock and the random generator go back too, so
leases and nonces do not help. What does show it is TCP. Every connection that was used after the
snapshot is broken, and so the reverted process can act only through new shelf sessions and a new
mirror connection, which the partner accepts only if the mailbox names it.

## Options

These were compared by reasoning, and only the last was built.

| Option | Result |
|---|---|
| Compare the shelf's record version with the owner's | The record lags the commits by a heartbeat, so a write just before the revert is missed. A reverted owner also issues the lost versions again while it is disconnected. |
| The shelf counts each session's requests | Requests that the reverted owner sends into its broken connections make up the difference. A shelf restart loses the count, and released shelves have none. |
| A new epoch whenever two sessions end together | Every network stall and every `disk grow` becomes a takeover with a journal scan, and on slow disks the scan causes the next timeout. |
| Hold each new session until a majority shows no unknown record | Chosen. It needs no new request or stored field, so it works with released shelves. |

One shelf's answer is not enough: the first to reconnect may be the one that missed the lost records,
and a write to it could later be adopted as the newest record. A session that has survived counts without
a read, so a single shelf's return costs two round trips.

Without a disk log, the last commits are only in the partner's journal. Its heartbeat already carried
the journal's head, so the owner waits for one.

## After the detection

The reverted owner may already have journaled new writes under the epoch and LSNs of acknowledged ones.
If that chain is longer than the log's, recovery would prefer it. So the owner erases its uncommitted
records and replaces its journal ID, which leaves the state after a power loss.

## Takeovers

A takeover trusted a journal that had stayed in a running process. A reverted partner, or a reverted
owner whose epoch has ended, breaks that. Reading the log in every takeover would be wrong too: under
load the log usually has unacknowledged records that the partner lacks, and each takeover would take the
slow path. The log is read only if every voting shelf's connection is younger than the last commit.

# The store's root and the shelves' versions live in the mailbox record

## The root

The store's root must be decided by a shelf majority, like ownership. A second replicated register
would repeat the Paxos logic, add a read to each takeover, and could disagree with the mailbox about
which journal records a checkpoint covers. So the root is a field of the mailbox record. The reply to
`reserve` delivers it, and one majority write commits the root together with its journal position.
The cost is a limit of 56 KiB on the root.

## Recognizing a shelf that comes back old

An empty shelf knows that it is empty. One restored from an old copy of its files cannot know. If it
votes together with a shelf that missed recent writes, they elect an old record.

| Option | Result |
|---|---|
| A restarted shelf votes only after both others have confirmed it | Always safe. But with one shelf dead, restarting a second one keeps the pool offline although no data is lost, and so does a site-wide power cut. Rejected. |
| Witnesses: each record lists what every shelf has acknowledged, and each controller keeps the same list in its journal header | A rollback is seen if any reachable shelf or the asking controller has seen the newer state. Chosen. |

The remaining case needs three faults at once: one shelf rolled back, a second that missed the same
writes, and the third unreachable, asked by a controller that never saw those writes.

The first version looked only at the mailbox record. A log disk replaced by an empty file, in a shelf
whose mailbox disk was intact, would have counted as one of the two copies that recovery reads. The
record now also lists the log disks' IDs, and a new ID is entered only with a checkpoint that covers
everything the old disk held.

## Heartbeats

Writing the record for every heartbeat would cost 30 synced writes per second for each idle pool. A
heartbeat is instead the same request as a read's ownership check, which increments a counter in the
shelf's memory. The record is written only when the committed position has moved.

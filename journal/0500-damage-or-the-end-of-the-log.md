# Damage, or the end of the log

## Problem

Twelve writes were acknowledged with `journal.sync`, and every machine lost power. One bit of the seventh record was
flipped on one log disk, and the shelf with the other copy started 5 s late. Six writes read as old data, and `status`
was clean. Three things combined:

- The mailbox's `committed` position lags by up to a heartbeat, so it did not cover the writes.
- The log goes to two shelves. The majority that answered was one damaged copy and the spare.
- Recovery followed each disk's chain to its first bad record, and adopted the longest.

The same design needed `--accept-data-loss` if two disks were damaged in different records, or if a journal had the
record after a hole of its own. One unreadable sector discarded a whole disk, and in the first 256 KiB it even kept the
shelf from opening that disk.

## The merge

| Option | Result |
|---|---|
| At the end of each disk's chain, try the other copies | Misses a newer epoch's branch that starts after a hole, if the other copy continues with the replaced records. |
| Merge in the ring itself | An abandoned branch overwrites local records that the right one needs. |
| Walk the tree of all intact records, then copy the best chain | Chosen. The ranking of chains is unchanged, and the log's parts need no code of their own. |

A record is verified in one copy, where each disk's chain used to be verified separately. The spare's disk is now read
as far as the others. The partner's journal is read only from `committed` on, unless the first pass does not reach that
position, because the pair link can be slow. Recovery time was not measured.

## Telling a torn tail from damage

Our log has no redundant headers, and its sectors do not identify themselves, so a torn sector and a zeroed one look
the same.

| Option | Result |
|---|---|
| Always wait for three shelves | A dead shelf would keep the pool offline after every power loss. |
| Write the committed position before each reply | A second durable write in every commit. |
| A checksum and a lap number in each sector | Exact, but the log would no longer be the ring's image, and released logs lack it. |
| Count the disks that may have held the record | Chosen. A commit needs two. It costs nothing while the pool is served. |

Three further facts decide more cases. The writer keeps at most two groups outstanding, so a third group's padding
proves that the first was durable. A record whose CRC is off by exactly one bit was written whole: a torn record of
8 KiB passes that test with a probability of 2^16 / 2^32, and then only if two disks do does it cost a wait. And an
owner's journal header has its exact committed position.

A second reading added two rules. Three groups are needed only if the groups overlapped, which at low load they do not:
each group's padding now states the end of the last durable group, in a field that padding did not use. And a broken
record beside a replaced disk is no ordinary torn tail, so it waits until the partner's journal has been read.

The count alone would wait after the most likely double failure: a shelf is down for days, and a power loss tears the
tail on the other two. The owner therefore records an absent log disk in the mailbox, and does not write to it again
until a record without that mark has a majority.

## Wrong guesses

- Any three groups beyond the chain seemed to prove damage. A partner can take over behind the log, and its first torn
  write then breaks durable records that it has rightly discarded. The record's `epoch` cannot identify the last owner,
  because a failed recovery writes the record back, so `takeover_epoch` was added.
- A record without a successor seemed to be torn. The last sector of a payload also holds the padding's header, so one
  bad sector gives the same picture.

## What remains

- A shelf that fails in the same power loss is awaited if the tail is torn on another disk.
- Damage that leaves no header of the last records on one disk looks like a clean end. It loses them if the other disk
  is absent, no reachable journal has them, and they are newer than `committed`.
- The last group, and the one before if they overlapped, count as torn if both copies have lost whole sectors and no
  reachable journal has them. The disks then hold what a torn write leaves, so waiting for the partner would stop every
  recovery by one controller. A further durable write after each commit would only shorten that window.

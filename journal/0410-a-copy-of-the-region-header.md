# A checksummed copy of the region header

## Problem

The ring was verified at each use, but its header was not. One flipped bit in the version, the size or a name's CRC
looked like a foreign file, so the controller refused to start, with all of its pools. The running controller also
used the mapped header as its only copy of the pool's UUID and the shelves' versions. A flip there made a standby
refuse its own journal, or count a healthy shelf as rolled back and pass that version on through the mailbox.

## Options

| Option | Why not |
|---|---|
| Reinitialize a region whose fields do not match | Overwrites the journal of another pool or controller. |
| Accept fields that differ in one bit | Version 3 differs from version 1 in one bit, and a shelf version has no expected value. |
| One checksum, and distrust the region if it fails | A kill between a field's store and the checksum's would discard an intact journal. |
| **The header in process memory, stored with a checksummed copy after it** | Chosen. A flip or a kill affects only one of the two. |

The IDs come from the first header even if the copy is intact: a kill can leave the copy one store behind, and an
outdated journal ID could claim records that a resync is replacing. A wrong ID matches nothing, which is safe.

I first left the acknowledged position out of the copy, since a damaged one is ignored. Random flips on a real pair
refuted that in round 66: one flip hit that position and another a record, so the restarted owner took the shorter
chain for a torn tail and dropped an acknowledged write that its partner had. Each commit now stores it twice.

A journal that only 0.1.0 has written has no copy, so a flipped name in it still looks foreign.

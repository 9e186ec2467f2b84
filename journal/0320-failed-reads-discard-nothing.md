# A failed read discards nothing

## Problem

Release 0.1.0 took a failed read for a final loss. A checkpoint that could not read the rest of a partly
written block, and garbage collection that could not read a live block, both replaced the pointer with
"lost". After the disks returned, the acknowledged sector and the old ones gave EIO for good, and the scrub
saw nothing. The store cannot tell whether damage is permanent: a checksum mismatch also ends when someone
restores a file.

## Options for a partial write

| Option | Why not |
|---|---|
| Retry the checkpoint until the block is readable | One lost block fills the journal and stops the pool. |
| Carry the sectors from generation to generation in the journal | The journal fills with the losses, and snapshots would have to copy them. |
| Store the old pointer beside the new block | It needs the old location entry, which can be unreadable too. Garbage collection finds a block by its key, so it could not update the copy. |
| **Keep the old version under its own key, as the base of the new one** | Chosen. |

The base stays an ordinary location entry, so garbage collection, dead marks and the offline check needed no
new case. A table in the manifest says which sectors a version inherits and from which slot. The same table
holds the sectors that the journal has lost. Each rewrite of the block would add a link to the chain of bases,
so a checkpoint merges a partial block with a partial base first.

Garbage collection leaves an unreadable block where it is, with its whole segment. Nothing smaller works:
the only copy is on those extents.

## Accounting

Counting inside the transaction looked natural, but a loss is also found by reads and scrubs, ends without a
checkpoint when disks return, and belongs to every volume that shares the block. A monitor therefore keeps
only suspects, reads them again through the confirmed map, and forgets each one that no volume fails to read.
The scrub knows addresses and no keys, so it triggers one scan of the location tree. The same scan finds the
pointers that 0.1.0 discarded.

## What testing found

- A rebuild took a passing read error for lost rows, and marked the column as complete.
- The monitor paused for nine times the length of a survey. A survey that waits for disks is long, so the
  list stayed stale. One of 200 random seeds showed it, and the pause now has a limit.
- We expected read errors with probability 0.5 on every disk to lose many blocks in the simulator. They lost
  almost none, so the fault also uses 0.8 and 1.

# Moves without space in the source

## Problem

Each round of a move took a hidden snapshot of its volumes. In a full pool, every overwrite then needed a new block
and failed with `ENOSPC`, and the snapshot of a reserved volume was refused. Moving a volume is the runbook's remedy
for a full pool.

## Options

| Option | Result |
|---|---|
| Let a move's snapshots exceed the capacity | The allocation limit has 1/32 of the capacity to spare, and a database overwrites more. |
| Never take snapshots | A takeover loses the write log, so every takeover would start a long copy again. |
| Decide at the start from the free space | A neighbour can fill the pool later. |
| Delete the snapshot, and continue its image from the live volume | The image no longer equals the snapshot, but the images of sibling clones may be based on it. |
| Delete the snapshots when space is short, and copy the live volumes in a new round | Chosen. |

A move in a pool with space keeps its progress through a takeover. One in a full pool loses the progress of its
current round once, usually at its first overwrite.

## Details

- The write log holds 524,288 writes, which a long copy would exceed. So the mover alternates between the bulk copy and
  the log. The two never overlap, because an older read must not land after a newer one.
- The comparison with a snapshot sees only the last checkpoint, so it can report a range as zeroed whose newer write the
  log has already delivered. A result with zeroed ranges is therefore requested again after a checkpoint.
- A mover of version 2 would take a round without snapshots for one whose volumes equal their last snapshots. So such a
  mover always gets snapshots, and they are not released. Only the owner's memory has the mover's version: a
  partner at feature level 2 refuses a checkpoint with an unknown field.
- The destination frees the abandoned images in the background. The mover waits for that before it concludes that
  the destination lacks space.

## Limits

A live copy starts again after a takeover, a change of manager, or a change other than a write.
The images of the operator's snapshots are kept, so only the data since the last one is copied again.

# One ring image in both journals and on the log disks

## Problem

A record can live in three places: the owner's journal, the partner's partition and the disk log.
Takeover, giveback, resync and recovery each move between them. The starting design treated them as
three logs, which needs a replay on takeover, a copy on giveback, and a separate retained copy during
a resync.

## Options

These were compared on paper, before any code existed.

| Option | Cost |
|---|---|
| Three independent logs | Three appenders and three readers. A takeover of a full 256 MiB partition indexes 62,000 4 KiB records, or 440,000 512-byte ones, inside the pause. |
| The same bytes at the same offsets everywhere | The ring size is fixed when the pool is created. A disk log group must be padded to 4 KiB in all copies. |

## Choice

The same bytes everywhere. What followed from it:

- The mirror region *is* the survivor's journal. Takeover and giveback copy nothing.
- The partner applies each record to the same `PoolState` class as the owner. Checkpoint boundaries
  are records, so both sides cut identical generations, and there is nothing to replay.
- The mirror and each log disk are just a cursor into the owner's ring. A slow shelf needs no queue.
- A resync overwrites a retained record with identical bytes, so "keep the stale copy until a
  checkpoint covers it" needs no second partition.
- The region header needs no head or tail, and so no ordering against the records.

A record never wraps, so a 4 KiB block is one pointer into the ring and a checkpoint copies nothing
to hand it to the store. Mapping the ring twice would have avoided the padding, but the simulator
would then need real mappings.

## A dropped idea: a record that opens each epoch

The first protocol draft copied Raft: a new owner appends an empty record and answers nothing until
it commits. Two faults showed while writing the admission code:

- A controller that takes over a full journal may have no room for the record, and the checkpoint
  that would make room waits for it.
- It adds a synced write to every pause.

Its purpose is to stop an abandoned chain with a higher epoch from winning a later recovery. The new
owner already writes the mailbox, so it now stores the end of its adopted chain there as `committed`,
and recovery considers only chains that contain that position.

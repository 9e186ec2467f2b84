# Overwrites in a full pool, and reserved space

## Problem

A full pool refused every write, because the owner could not tell an overwrite from an allocation
without the block map. One thin volume therefore failed the database beside it.

## Options

| Option | Verdict |
|---|---|
| Admit every write and let the checkpoint sort it out | Rejected. An acknowledged write must be checkpointable. |
| Keep a bitmap of exclusive blocks on the pool's thread | Rejected. It is 0.8 GB for 25 TB, and a takeover would have to load it. |
| Ask the store, but only near the capacity | Chosen. Elsewhere a write costs a few comparisons, as before. |

A lookup covers 1 MiB and is valid until the next checkpoint. The journal's index overrides it: a block
written there has its space, a block zeroed there is a hole, and a snapshot there makes everything
older shared. A block is exclusive if exactly one volume reads its version. "Its layer has one reader"
is cheaper but wrong: it misses a block that every clone has overwritten.

## Two invariants

The first design gave overwrites an allocation of zero. That breaks the store's bound on the size of
a checkpoint, which relied on the same number. So each record still carries the size of all its blocks,
and that sum only ever delays. What counts against the capacity is the sum less a discount that the
owner keeps in memory. A new owner has no discounts, and waits for one checkpoint at worst.

With exact growth, the capacity can be exact too. Release 0.1.0 let the used space reach the capacity
plus 1/32. That margin now belongs to overwrites. A pool that is already there gets 512 KiB.

## Reservations

A reserved volume is promised its size less the blocks that only it holds, so a write to it moves space
from "promised" to "used" and needs no lookup. That needs a count that is exact at every checkpoint.
A background scan is not: while the volume fills, its new blocks would count twice and neighbours
would be refused early. The map now counts the data blocks of each layer, and the volume's share is
the sum over the layers that only it reads. Layers of 0.1.0 start at zero, which errs on the safe side.

A snapshot resets that count, so it is refused unless the pool can promise those blocks again. The
rival, deleting old snapshots when space runs out, destroys data that nobody agreed to lose.

The space that a snapshot alone holds cannot be counted by layer, because it depends on what later
layers hide. It is only reported, so a scan in the background is enough.

## Cost

Random 8 KiB overwrites of a 256 MiB volume in a 1 GiB pool, by fio through the gateway, alternating
three times for 3 s. Default settings, a clang build with test hooks, all files in the temporary
directory, and 32 cores at a load average of 50 to 80 from other work.

| Pool | Writes/s at depth 1 | Writes/s at depth 32 | p99 at depth 32 |
|---|---|---|---|
| 75% full | 6,900 to 8,500 | 26,100 to 28,900 | 4.8 to 6.1 ms |
| Full | 4,000 to 5,900 | 13,300 to 14,300 | 9.5 to 10.2 ms |

These runs do not separate the lookups from the garbage collection of a full pool. A volume has one
lookup in flight; starting them when requests are queued was not tried.

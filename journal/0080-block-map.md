# Block map

## Problem

25 TB is 6 billion blocks, so the map cannot be in memory. A random write must not cost a page write,
and opening the map is part of every takeover.

## Options

`bench/store/map_designs.cc` in commit 07fc56e: 100 GiB mapped, a 57 MiB cache, and durable batches of
8,192 uniformly random updates. One run, on a machine with a load average of 40 to 70, so only large
differences in time mean anything. Open times include one lookup and the allocator's cleanup after
the close; without that cleanup the buffered tree's store opens in 0.9 ms.

| Design | Bytes written, read per update | CPU µs per update | Open | Read to open | CPU µs per lookup |
|---|---|---|---|---|---|
| Copy-on-write B-tree | 4,869, 3,792 | 17.5 | 11 ms | 16 KiB | 6.1 |
| The same with a delta log of 4% of the entries | 658, 624 | 3.4 | 696 ms | 24 MiB | 7.5 |
| **B-tree with buffers in interior pages** | 670, 326 | 3.5 | 8.6 ms | 20 KiB | 6.7 |
| RocksDB 7.8, synced write-ahead log | 39, 0 | 4.7 | 6,744 ms | 63 MiB | 25.5 |
| RocksDB 7.8, flush per batch | 2,195, 2,175 | 55 | 50 ms | 38 MiB | 33.7 |

RocksDB had nearly default options, and its first run ended before any compaction. The delta log was
replayed at its full length.

## Choice

The buffered tree. It batches as well as a delta log, because its buffers are the same deltas, divided
by key range and so readable on demand. All its work happens inside a checkpoint, with no compaction
thread, so it runs in the simulator.

## Sharing and usage

Buffered updates do not see what they replace, but admission needs exact usage. Two designs were
rejected on paper. Reference counts need the old entry at every write. A tree per snapshot needs a
lookup per ancestor, and merging two snapshots changes the owner that a block's tag names.

Instead, a second tree of 64-block bitmaps, small enough to cache, decides all sharing. Versions of a
block are numbered by slot, not by snapshot, so merging layers changes only bitmaps, and a shared block
has exactly one location entry for garbage collection to update.

## Wrong guesses

Open seemed to grow with size, to 85 ms at 1 TiB. The time was the allocator sorting the freed cache
of the previous store. That exposed a real cost: freeing 587 MiB of pages blocks the event loop for
332 ms. `Store::release_caches()` frees them in slices.

# Reader threads

## Problem

At half of the peak with TLS, a pool's worker was 99% busy. About half of that was reads, and each read also waited behind the
checkpoint's time slices. The pool's loop spent a further 1.5 µs per request on decryption. An earlier probe with one reader and no
pins returned a read error, because a checkpoint had reused the segment under a read.

## Design

Only the chosen option of each row was built. The others were rejected for the reason given.

| Question | Chosen | Rejected |
|---|---|---|
| What does a reader know of the disks? | A copy of the segment table and a mask of usable disks, sent when they change. Checksums make an outdated copy harmless. | A second `SegmentArray`: two threads would judge disk labels, stalls and invalidations, and could disagree. |
| Who handles failures? | The reader reconstructs around unavailable and lagging disks. Damage, or too few columns, fails the read, and the worker repeats it. | Passing on every indirect read: with a shelf down, a third of all reads would be back on the worker. |
| Which map does the repeated read use? | The pinned one of the first attempt. | The worker's current one: a restore or a deletion in between would change the answer. |
| Who counts pins? | The pool's loop, where every read starts and ends. It sends the worker one message per checkpoint. | A shared reference count: its last release could run on any thread, also after the store is gone. |
| Caches | One map cache and one read cache for all threads, in up to 256 locked shards. | A cache per thread: it divides the memory, needs each checkpoint's pages sent to every reader, and ties a block to one reader, so that even depth 1 would wake all of them in turn. |
| Eviction | Second chance, which reuses the victim's node. A hit sets one flag under the lock. | LRU, which relinks three nodes per hit. |
| A reader's connection fails | It reconnects within the same session, unless the shelf reports that the session has expired. | Ending the session as the worker does: that exists to keep abandoned writes from landing, and each reader would make it more frequent. |
| Reads that the journal has whole | A reader decrypts them if any other read is outstanding, and otherwise the loop does. | Always a reader: depth 1 would pay two hand-offs. |

Two threads can load the same map page at the same moment. Making one wait for the other would couple a reader to the worker's
unlimited retries. Instead, a batch of more than 32 reads, such as the backlog after a takeover, is sorted and divided by block range.

## Measurements

One aged 512 MiB pool with sync, TLS and encryption, a 32 MiB read cache, journal and shelves on tmpfs, and skewed 8 KiB requests, half
of them reads. The 18 vCPUs were shared with builds at a load average of 40 to 50, and the pool reached only 9,000 to 20,000 reads/s, so
latencies and rates say nothing. The table has CPU µs for one read plus one write: the median and range of six 4 s runs on two
alternately built pairs. `threads.mode = "never"` also turns off the I/O threads, which explain most of the change on the loop.

| | Worker | Reader | Pool loop |
|---|---|---|---|
| `threads.mode = "never"` | 32.7 (30.6 to 37.3) | | 49.6 (42.7 to 61.7) |
| One reader, and I/O threads | 14.6 (13.1 to 15.3) | 21.0 (19.2 to 25.9) | 23.6 (20.8 to 30.9) |
| With the lookup changes below | 13.3 (11.7 to 16.4) | 19.6 (16.6 to 24.7) | 22.5 (18.7 to 31.5) |

So 60,000 reads/s need two readers on such a machine. A reader's time was 36% kernel and TLS, 10% decryption, 13% copies, 9% the map
lookup and 5% allocation. An idle reader costs 0.2% of a core, mostly the wake-ups of hang detection.

## Cheaper lookups and checkpoints

Runs of `store_drain` varied by 20%, more than any of these changes, so the gains are shares of a profile.

| Change | Gain | Kept |
|---|---|---|
| 256 top pages per thread, outside the locks | Page lookups fell from 6.4% to 5.5% of a read, and from 1.6% to 1.0% of a checkpoint, on one thread. The rest is cache misses on leaves. | Yes |
| No coroutine for a path whose pages are cached | Two fewer allocations per read. Allocation fell from 5.4% to 5.0%, which is within the noise. | Yes |
| Test a sector's first byte before scanning it for zeros | Skips a scan that was 2.3% of a reader. | Yes |
| Prefetch a page before its binary search | 5.3% to 4.9% of a read, within the noise | No |
| The C library's `memcpy` instead of the inlined one, into a stripe | None: 9.1% and 8.3% | No |
| Prefetch the next block while a block's checksum is computed | None: a median of 4.2 µs per block, against 3.9 | No |
| Time slices of 400 instead of 50 µs, and 512 KiB sent per iteration | None: 4.0 µs per block, against 3.9 | No |

A checkpoint has no single waste left. Of its 3.9 µs per block, 40 to 50% is the kernel's TCP code, 17% the copy, checksum and parity, 8%
allocation in many small call sites, and no function of the map more than 2.2%. With TLS, the copy from the stripe into the stream was 11% of
the worker. Removing it needs `DiskArray::write` to take ownership of its buffers.

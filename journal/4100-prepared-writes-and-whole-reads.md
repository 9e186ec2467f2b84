# Prepared writes and whole reads

At 6cec25df the pool's loop spent 7.1 µs on each request and was 85 to 91% busy. It encrypted and checksummed every write, copied and verified every journal
hit, and saw every read twice more on its way back. A survivor's target, with 60% of the load in one pool, leaves it about 2 µs.

## Writes

A front-end thread encrypts and checksums a write block by block, and the loop copies the result into the ring.

| Question | Chosen | Rejected |
|---|---|---|
| How does a thread learn a volume's lineage? | It assumes the volume's own ID. The loop checks it, encrypts again if it is wrong, and publishes the exception. | A copy of the catalog costs time for every volume at each snapshot, and almost all of it would map an ID to itself. |
| What if the lineage or the algorithm has changed? | The loop decrypts and encrypts again, so outdated parameters cost only time. | Returning the write to its thread would reorder it behind a later fence. |
| What if the epoch has changed? | A retryable error. The key of that epoch is not known to be this one's. | |
| Who fills the ring? | The loop | A stalled thread could write after a handover has made the ring a mirror. |

## Reads

The loop admits a read, looks it up in the index, and sends the `SectorRef`s. The thread copies and verifies the journal's sectors, reads the store, decrypts, and
replies once the loop has reported the commit and the ownership check.

| Question | Chosen | Rejected |
|---|---|---|
| What keeps the ring's bytes for the thread? | `set_retained_offset` delays their reuse, and writes wait as for a full journal. | `RingPins` would block the loop behind a busy thread, and deadlock the simulator. An unpinned copy, checked by its checksum, is a data race, and CRC32C is no evidence. |
| When does a read unpin its checkpoint? | When it has its data | At its reply. A commit can depend on the next checkpoint, which waits for the pin. I noticed this while writing the code, not in a test. |
| Who repeats a failed store read? | The thread asks the worker, in the same checkpoint. | A new lookup on the loop is simpler, but would hide a missing pin from the `checkpoint-pins` mutation. |
| A read with sectors in both places | One store read, which skips the blocks that it does not need | One read for each run needed a count of parts, and a last hop only to decrypt. |
| One connection saturates its thread | From 96 outstanding reads, further ones run on idle threads, and the loop replies. | See the figures for several connections below. |

`GenerationFilter` keeps one byte for each bucket of blocks: the last generation that wrote it. A Bloom filter for each generation would still cost a cache miss for each, and a
bit for each generation would have to be cleared at each checkpoint. With three reads per write, the index took 0.72 µs of the loop for each request before it and 0.46 after
(`perf`, Zen 5, one run each on a machine with a load average of 40 to 70). The rest is cache misses in the filter and on hits.

The map lookup needs no coroutine if its pages are cached. It still takes about 2.5 µs for each read on that machine, nearly all of it cache misses in two trees.

## A new owner

- **Windows.** Starting wide open would put 4 MiB or more in front of later writes on disks of 128 KiB/s, which is 32 s. So the throughput window starts at its minimum, and
  extrapolates from the first quarter of it that completes: 1 MiB in 1 ms opens it to 25 MiB. Its effect on a pause has not been measured alone.
- **The allocator.** Reply buffers now come from the thread that frees them, and the read cache no longer grows with every read. Page faults did not fall: 33 ms of CPU in the first 100 ms
  after a kill at 40,000 requests/s, before and after, of which the front-end threads have 12 in the first 60 ms. But ten threads share them instead of two. Most are in mimalloc, which extends a heap for the backlog.

## Wrong guesses about the loop's writes

With only writes the loop took 6.35 µs for each on Zen 5: 1.4 in XXH3, 1.2 in the copy and 0.5 in the log's parity.

| Guess | Measurement |
|---|---|
| XXH3 is slow through its shared library. | 11 ns for a cached sector, and 10 when inlined with AVX2. The 1.4 µs are cache misses. |
| The records are verified once for each copy. | They are verified once. |
| Prefetching the ring ahead of its head hides the copy. | No gain in a microbenchmark: 1.80 against 1.75 µs. |
| Prefetching the ciphertext helps. | Only for a write that has waited, and so is verified first: 2.15 against 2.46 µs. Kept. |

## What each part gains

Commit b623b444, deployed on tmpfs with polling threads and pools of 2 GiB, on an otherwise idle Zen 3 machine with 32 vCPUs. Three alternating runs of 4 s, in thousands of requests per second.
The roofline was 552, 559 and 572. The runs with the most stolen time are the lowest.

| A survivor, three reads per write | Capacity | Loops, µs per request with polling |
|---|---|---|
| Everything | 330; 328; 276, which is 60, 59 and 48% of the roofline | 4.7; 4.7; 5.4 |
| The loop sends the replies to reads | 331; 309; 332 | 5.2; 5.6; 5.2 |
| The loop encrypts the writes | 317; 318; 340 | 5.1; 5.3; 5.0 |
| No read cache | 322; 318; 345 | 4.8; 4.9; 4.5 |

**None of these changes the capacity by more than the noise**, so with two evenly loaded pools the loop is no longer the limit. No thread was: the front-end threads were at most 87% busy, the loops 78% and the shelves' 58%.
The pair and the load generator used 25 vCPUs, and 75 µs for each request. Whether the machine has that many whole cores is not known.

| One volume | Rate | Limit |
|---|---|---|
| Reads | 511; 538; 459 | The ten front-end threads, at 18 to 22 µs. Without polling and with one thread for each shelf, the loop took 1.8 to 2.0. |
| Reads, with `threads.mode = "always"` | 375; 497; 520 | |
| The same, **without any hand-off** | 562; 487; 559 | The front-end threads, at 18 to 20 µs |
| Writes | 80; 83; 68 | The loop, at 11.5 to 13.5 µs |
| Reads of one client thread, on one connection | 108; 110; 101 | |
| The same on four sessions | 169; 171; 170 | |

The run without a hand-off bounds a **published index** from above: a probe answered reads of an unchanging volume on the thread, with no index, access check, scheduler or ownership check.
It gains 13% at the median, within the range of the runs, and would have to rebuild fair queueing and limits outside the loop. So it is not built. The loop will limit one volume's
reads at about 550,000/s on this machine, so measure it again once the front-end threads are cheaper.

I expected several connections to gain nothing for a client with one thread, because it does as much TLS as the controller's thread. They gain 55 to 69%.

## What remains

The target of 75% of the roofline is missed, and so is 200,000 writes/s on one volume, which is 130,000 on this machine. Its 800,000 reads/s are 525,000 here, which one run of three reached.

1. **A log thread.** The copy, the verification before logging and the log's parity are half of the loop's time for a write, and are bound by one core's cache misses. A padding record's CRC omits its payload, so another
   thread can verify a group and store its parity before it is sent.
2. **Several connections in the native client**, for reads only, because changes are bound to one connection. `OwnerChannel` would open up to three more to the owner while many reads are outstanding, and close them when
   idle or at a new epoch. Reads on one that closes are sent again. They must not use up a host's connection slots, or count as paths.
3. **The front-end threads' 18 µs for a read.** On Zen 5, a tenth is the map lookup, and about as much the cold reply buffer and the containers of `stripes::BlockReader`, `DiskQueue` and `ShelfClient`. Allocating the buffer when the
   shelf's reply arrives would keep it in the cache. Most of the rest is TCP, TLS and XTS, so larger batches for each connection matter more.
4. **Page faults after a takeover.** Touch each front-end thread's heap in advance, or keep a pool of buffers between epochs.
5. **The latency window** restarts at 256 KiB for a heavy volume beside a light one. The benchmarks' volumes have similar loads, so this has not been measured at the target load.

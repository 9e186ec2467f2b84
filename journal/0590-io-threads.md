# I/O threads

## Problem

With `journal.sync` and TLS on aged pools, f8caeae carried about 32,000 of the peak's 60,000 writes/s. A pool's loop spent
21 µs on a request, most of it in sockets and TLS, and a burst allows 8.3.

Earlier throwaway probes on one pool and 12 CPUs had found what does not help that loop: coalescing iterations, 1 MiB receives,
one or eight log groups, 64 MiB generations, deferred checkpoints, a checkpoint sender thread, no read cache, journal prefetch,
no ownership check, a 2+1 log, and writing once. Removing checkpoints and garbage collection altogether gave a p99 of 44 ms
instead of 54. I/O threads, a reader and decryption on it together gave 2.8 ms instead of 74 without TLS, and 28 instead of 3,355 with it.

## Design

| Question | Options | Choice |
|---|---|---|
| Keeping the latency at depth 1 | Always use threads: each hand-off is a wake-up, and a write has eight. Let either thread drive a locked socket. Move the socket. | Move it, with its TLS session. An idle loop runs exactly the old code. |
| When | By bytes per second, which depends on the machine and on TLS. By busy time. | Two consecutive windows of 2 ms at 90% busy. The threads stop 2 s after their work would fit in one. |
| Which streams | By role, or all of them. By measured load. | The heaviest, onto the lightest thread. Heartbeats stay on the loop, and so does a light log connection beside a checkpoint's. |
| Taking a socket back | Asynchronously, which needs a third state and loses output if the stream is destroyed in it. | The loop blocks for one round trip to the thread. At most one stream is rebalanced per 10 ms. |
| Input | One message per read, with credits. | One inbox per stream of 256 KiB, so that a recall keeps the order and notifications coalesce. |
| Sending without a copy | A new parameter in four layers. | `SharedSend`, a scope. The ring waits for its pins before it reuses a range. |

[0595](0595-wake-ups-and-stalls-with-io-threads.md) has three faults of the first version, [0610](0610-reader-threads.md) the
readers, and [0630](0630-tls-cipher.md) the cipher.

## Measurements

All processes and the load generator ran on one 32-vCPU EPYC VM, with journals and shelves on tmpfs, 4 GiB pools that were
70% full, sync and TLS. Loops polled unless a row says otherwise. Each figure is **one run of 5 or 6 s**. The VM's host was often
contended, and then identical runs gave 27,000 to 60,000 writes/s, so only runs that waited little for it are compared here.
[0650](0650-deployed-figures.md) has the alternating runs of the final version.

| Version | Peak: writes/s | Write p99, ms | Survivor at saturation, writes/s |
|---|---|---|---|
| No I/O threads, no readers | 32,000 | 5,000 | |
| I/O threads: 4 per loop, 2 per worker and per shelf loop | 53,700 | 1,870 | |
| The same with 2 and 1 threads, and direct access to tmpfs | 59,800 | 820 | |
| 4 and 2 threads, direct access to tmpfs, no polling | 58,600 | 600 | 60,900 (with polling) |
| Readers, shared sends, the faster cipher, deferral in bursts | 59,900 | 147 | |
| The same without polling | 59,800 | 142 | 83,900 |

| One change | Without | With |
|---|---|---|
| Direct access to tmpfs: write p50 at depth 1 | 289 µs | 225 µs |
| Sending replies and ring bytes without a copy: `memmove`'s share of the loop | 19% | 4% |
| Deferring checkpoints in a burst: write p99 of one pool at its half of the peak, on a contended host | 755 ms | 213 ms |

The throughput gain of shared sends, of offloading light streams and of the lazy key order in the journal index was not
isolated: those runs fell in contended periods.

## What gained nothing

| Tried | Write p99 at peak, ms | Beside it, ms |
|---|---|---|
| I/O threads that poll | 970 | 600 without any polling |
| Sleeping 200 µs between iterations instead of being woken | Within the noise of a contended host | |
| Huge pages for the heap | 198, 312 | 266, 142 |
| The helper threads at `nice` 10 | 149, 139 | 198, 312 with the same huge pages; 142 without |
| 6 instead of 4 I/O threads per loop | 148 | 142 |
| 2 I/O threads and 2 readers per loop, and 1 per worker and shelf loop | 1,619, 499 | 198, 312 |

## Wrong guesses

- From microbenchmarks (AES-XTS 0.74 µs per block, CRC 30 GB/s), I expected 4.5 µs per request on the loop. It was 16 with the
  threads, and is about 10 now. Most bytes that it touches were last written by another core.
- CPUs set aside for profiling were useless while builds filled the others: threads waited 40% of their time beside idle CPUs.
- `std::thread::hardware_concurrency()` ignored the affinity mask, so four CPUs would have got the threads of 32.

## The next bottleneck

The mean peak takes about 21 of the 32 vCPUs, so a burst of twice the mean does not fit, and the p99 is its backlog. No single
thread is saturated on average. Kernel TCP is 45% of an I/O thread and copies are 20%, because each write crosses a link about six times.
Fewer bytes per write would therefore help most.

The disk log's records are still verified on the loop. All CRCs together are 6% of it, and this one reads bytes that are in its cache.
Encryption is 15%, the allocator 11% and the journal's index 9%.

# Thread counts, polling and the first burst

## Problem

A survivor carried 68% of the roofline, and its p99 at the target load was 25 ms, against targets of 75% and 3 ms. Reads at depth 1 were 12% slower than in 6cec25df.

## Method

Throwaway builds read switches from shared memory. The pair was deployed, with 2 GiB pools on tmpfs and polling threads, on three quiet Zen 3 VMs with 32 vCPUs, whose rooflines were 531,000 to 561,000 requests/s.

- For the capacity, one load ran through the variants in random order, eight times for 300 ms each. The standard error is about 7,000 requests/s. Separate loads mislead: the rate falls from 391,000 to 345,000 as garbage collection starts.
- For the latency, each variant had its own scaled target load of 3.3 s, on two pairs. The p99 is given for the whole load, and for the reads after its first 0.9 s.

## Where the time goes

| Target load | Running, cores | Runnable and waiting | p99 of the whole load, ms | After its first burst |
|---|---|---|---|---|
| Healthy | 27 | 4 | 7 to 9 | 5 |
| Survivor | 27 to 28 | 2 to 3 | 14 to 17 | 5 to 9 |

The healthy pair's long tail had [another cause](6101-the-healthy-pairs-tail-was-the-speed-probe.md). Two remain:

1. **The first burst.** A load starts with a burst of 393,000 requests/s, which is 3% of its requests. Its first 20 ms carried 146,000 to 185,000/s, and the next 20 ms 256,000 to 372,000. That backlog drains at only 10 to 20% above the burst.
   The generator's busiest threads are saturated meanwhile, and it takes 1,200 to 1,800 page faults. A controller takes 130 to 400.
2. **Threads that share a vCPU.** In that burst, a loop waits for a vCPU for 11 to 31% of the time, and a log thread for 16 to 41%. The pair and the generator have about 45 active threads, and the roofline has 27.
   This kernel also packs lightly loaded threads onto few vCPUs.

## The number of front-end threads

Busy time overestimates the need, because more threads have smaller batches. A healthy pair started each load on 24 threads, and their busy time then kept 14 or 15.

| Variant | Survivor: p99, ms | Healthy: p99, ms | Threads: survivor; healthy |
|---|---|---|---|
| Start on all threads, and count by busy time | 63; 54 | 8; 21 | 12; 14 to 15 |
| **Start on half, count by load, and ignore a single sample** | 14; 17 | 9; 7 | 9 to 11; 12 |
| At most four for each pool, with the short backoff below | 32; 31 | 501; 16 | 8; 8 |

In the earlier series, without the last of the three rules, the first two rows had 45; 48 and 43; 24 on a survivor. The whole-load p99 of equal variants differs by a factor of two, so the gain is not certain.
Four threads cost 19.4 µs per request instead of 22.4, but the busier pool's burst needs 4.6. The capacities differ by at most 4%.

The count by load uses a constant, which [5100](5100-fewer-front-end-threads.md) had rejected. It is now only a starting point: saturated threads still grow, and the busy time bounds the count on both sides.

## Buffers

A connection's output queue started at the size of its last batch, and growing it took 2.5% of the front ends and of the shelves. It now starts at 256 KiB. Two series gave 364,000 against 356,000 requests/s, and 388,000 against 380,000.

## Depth 1

With local logs, a shelf sees a third of the reads and no writes. Their gaps exceed the 200 µs of polling, so each read woke it.

| Polling window of all threads | Read p50, µs | Cores, with the generator |
|---|---|---|
| 200 µs | 137; 141 | 4 |
| 1.7 ms | 69; 62 | 7 |

The three further cores are the shelves', so only they get a window of 1.5 ms, after a read. That gave 102, 80 and 74 µs in three trials, with 2.8 cores on the shelves.

## What gained nothing

| Guess | Measurement |
|---|---|
| Idle vCPUs wake slowly, so keep them busy at idle priority. | 290,000 to 301,000 requests/s against 391,000. They take time from the other vCPU of the core. |
| Give each foreground thread a vCPU of its own, or pin all by their load. | 139,000 to 362,000 |
| Run encoders and workers at idle priority. | 247,000 to 253,000 |
| Poll without the backoff; also for 2 ms. | 378,000; 346,000 to 355,000, with 7 to 8 cores' worth of threads waiting |
| Never poll. | 348,000 against 356,000. The p99 after the first burst is the same, and the median higher. |
| Stop polling for 20 ms after a yield of 15 or 50 µs, so that two pollers on one vCPU separate. | The best p99 of one series, and no gain in the next. **Depth 1 took 190 to 350 µs**: threads that block are packed onto one vCPU, and then always find it contended. |
| Yield after every iteration, so that threads on one vCPU alternate quickly. | A median up to a third lower, and the same p99. |
| The scheduler's latency and throughput windows delay the first burst. | The same p99 without them. |
| Receive and send 64 KiB at a time, to stay in the cache. | The same capacity |
| Encrypt a TLS record with one call of the library, after gathering it. | 335,000 and 359,000, against 356,000 and 364,000 |

## What remains

A p99 of 3 ms needs no more busy threads than vCPUs, which this one machine cannot give both controllers, three shelves and the generator. Removing the loop from the read path would save two hand-offs, and by estimate 2 of 67 µs. It was not built.
A read is still copied once more than in the roofline, which is about 3% of a front-end thread.

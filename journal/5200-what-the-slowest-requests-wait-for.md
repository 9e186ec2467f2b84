# What the slowest requests wait for

The p99 was 40 to 800 ms at the peak and the target load, and nobody knew where that time went.

## Method

A throwaway build of f6cb2ce2 stamped every 32nd request at eight points, in the load generator and in the controller, with the machine's one clock. It also logged
iterations over 500 µs, and read switches from shared memory, so that one load ran through several variants for 3 s each. `schedstat` gave each thread's time in the run queue.
The pair was deployed, with 2 GiB pools on tmpfs and polling threads, on an otherwise idle Zen 3 VM with 32 vCPUs. The roofline was 519,000 requests/s, so the loads were scaled by 0.61.

**At that scaled load the roofline's p99 is 1.5 ms**, and 1.8 without its CPU pinning. The 34 to 73 ms of entry 4204 came from the unscaled load.
`bench/deployed.py` now scales both loads by the roofline of its own run, and reports that p99.

## The slowest 1%

| Load | Request | p50; p90; p99, ms | Where its slowest 1% waited, mean ms |
|---|---|---|---|
| Target load on a survivor, 244,000/s | Read | 6.2; 16; 57 | **53 in the host's queue** |
| | Write | 10; 21; 61 | 53 in the host's queue, 9 for the commit |
| The same, healthy | Write | 16; 448; 732 | 782 in the host's queue |
| Peak, healthy, 73,000/s | Write | 1.7; 6.6; 14 | **11.7 between admission and commit**, 1.4 for the reply |
| | Read | 0.8; 2.7; 6.4 | 2.8 for a commit or the ownership check, and about 1 in each of four hand-offs |

So there are two tails.

1. **The target load's burst exceeds the capacity.** It offers 366,000 requests/s, and a survivor carried 255,000 to 280,000. The backlog waits in the hosts' queues.
   No window, checkpoint or page fault is involved: a request spent under a tenth of its time in the scheduler. The capacity must be 71% of the roofline before the tail can be short at all.
2. **Below the capacity, every hand-off costs 0.3 to 1 ms at the tail**, and a write's commit has the most of them.

## Why a hand-off is slow on this machine

| At the target load | Cores |
|---|---|
| Running | 24.1 |
| **Runnable behind another thread, although 8 vCPUs were idle** | 5.6; healthy, 15 |
| Stolen by the host | 0.2 to 5, rising during each run |

A survivor had 47 active threads, and the roofline has 27 that never sleep. A yield of over 500 µs stops a thread's polling for 100 ms, and each front-end thread had 7 of those per second. So
they mostly block, and a woken thread often starts on a busy vCPU. At half the target load the p50 was still 2.8 ms, in a run with 4.4 cores stolen.

## What does not help

A survivor's capacity in thousand requests/s, for 1.5 s each. The unchanged build gave 268 and 280.

| Variant | Capacity | Write p99 at the peak, ms (unchanged: 14) |
|---|---|---|
| No polling | 254; 261 | 11 |
| Each thread pinned to a vCPU, balanced by its measured load | 255; 247 | 11 |
| Every thread polls for 2 ms | 289, on all 32 vCPUs | |
| Polling without `sched_yield` | 258 | |
| A scheduler slice of 100 µs | | 16 |
| No latency window | 269 | |
| All data connections on the shelves' data threads | 265 | |
| Huge pages for the heap; with pinning | 275; 313 | |

The later variants of each run had more stolen time, and a backlog of one variant spoiled the next at the target load. Differences under 10% mean nothing here.
I expected pinning to remove the run-queue waits. It cannot, with more busy threads than vCPUs.

## The profile

A survivor at capacity, on a loaded Zen 5 VM, as shares of all processes' CPU time with the load generator's.

| Part | % |
|---|---|
| `sendmsg` without its copy, including the receiver's half of TCP and its wake-up | 16 |
| `epoll`, yields and context switches | 9 |
| GCM | 11 |
| The store's read path: map 4.7, read cache 2, the rest 2 | 9 |
| `pread` and `pwrite` | 6.5 |
| The generator's own code | 7 |

The shelves' loops took 11 µs beside their data threads because a loop keeps data connections until it is 90% busy: they executed three quarters of the reads, and nine tenths of the writes.
Front-end threads made 0.21 sends per request, so batching has little left to gain. GCM takes 0.5 µs for 8 KiB in the cache and 2 to 2.8 from memory, with or without a prefetch, and the product's
encryption took 2.2. So buffers are cold, most likely because threads change cores.

# What limits a survivor, and its tail

## Method

A throwaway build (d92e6ab3) read switches from shared memory. The pair was deployed, with 2 GiB pools on tmpfs and polling threads, on a quiet Zen 3 VM with 32 vCPUs, whose roofline was 568,000 requests/s.
One load ran through the variants in random order, six times for 250 ms each. `bench/experiment.py` of that commit is the driver.

## The capacity

Every row but the first has the cipher of [7101](7101-gcm-with-256-bit-vectors.md), which was rejected afterwards. So only the generator's 3% remain of this table.

| Variant | Thousand requests/s, with the standard error | Cores running | Kept |
|---|---|---|---|
| Before | 386 ± 3 | 27.1 | |
| The cipher alone | 416 ± 4 | 26.6 | No |
| The generator's reads share one buffer for each thread | 430 ± 7 | 26.6 | Yes |
| No read cache; filling it in long iterations too; also at the first miss | 407 ± 4; 399 ± 5; 413 ± 6 | 26 | |
| A busy thread starts an iteration at most every 50; 100; 200 µs, and sleeps between them | 410 ± 3; 407 ± 9; 403 ± 5 | 26.5; 25.9; 25.3 | |
| Every 100 µs, with `pause` instead of the sleep | 409 ± 6 | 27.3 | |
| Every 200 µs, except for the pools' loops | 422 ± 4 | 26.2 | |
| A busy thread without events sleeps for 100; 200 µs, and no sender wakes it | 410 ± 7; 405 ± 3 | 25.7; 25.1 | |
| No polling | 399 ± 6 | 24.8 | |
| 200 `pause` instructions between polls | 409 ± 5 | 26.3 | |
| Sending after 64 instead of 256 KiB | 419 ± 7 | 27.0 | |
| In a second load: the default; all threads under `SCHED_RR` without polling | 420 ± 5; 415 ± 4 | 26.5; 29.9 | |
| On two further pairs: the default; link-time optimization | 414 ± 4; 420 ± 3 | 26.8; 26.6 | |

I expected most from the fixed periods, which act as a network card's interrupt moderation. But batches are large already: the TCP segments per request stayed at 0.83.
`SCHED_RR` halves the time that threads wait for a vCPU, from 5.2 to 2.1 cores, and the rate stays the same. **So the idle vCPUs are no reserve**, presumably because they share cores with busy ones, and only less work raises the capacity.

| A survivor at capacity, with the cipher | % of all processes' CPU time |
|---|---|
| GCM | 13.6 |
| The kernel's copies | 12.3 |
| Wake-ups, context switches and yields | 10.2 |
| Copies in user space | 4.1 |
| Map lookups and the read cache | 4.3 |
| XTS; XXH3; the allocator | 2.3; 2.0; 2.4 |

### A second series

Commit e9e85e64 has libipsec-mb and the cheaper generator. Its VM waited four times as long for its host, and had a roofline of 521,000. Each variant ran seven times.

| Variant | Thousand requests/s |
|---|---|
| Default | 373 ± 8, which is 72% of the roofline |
| Each thread caches the map's leaves too, without the shared cache's lock | 389 ± 4 |
| At most four; five front-end threads for each pool | 370 ± 8; 397 ± 5 |
| Connections are placed every 5 instead of 20 ms | 380 ± 4 |
| A scheduler slice of 300 µs for all but the encoders and workers | 383 ± 5 |
| Those two at nice 5 | 416 ± 8 |
| Polling resumes 10 instead of 100 ms after contention | 404 ± 6 |

None is kept. Two variants that should not change the capacity at all gave 380 and 383, so all but nice 5 gain at most 6%, and such gains have not [repeated](6200-what-does-not-raise-the-capacity.md) before.
With nice 5, the encoders took 4.3 instead of 5.6 to 6.1 µs per request: the journal absorbed a deferred checkpoint, which it cannot do for long.

## The latency at the target load

Each variant had four separate seconds of one load, each with its burst, at 245,000 requests/s on a survivor. Reads and writes count together, and the load's first burst is excluded.

| Variant | p50, ms | p99 of each second, ms | Cores running |
|---|---|---|---|
| Default | 1.0 | 7.6; 6.3; 5.0; 4.9 | 27.9 |
| A slice of 300 µs | 1.0 | 7.6; 4.3; 7.8; 3.6 | 27.7 |
| Encoders and workers at nice 5 | 0.9 | 7.3; 4.4; 4.5; 3.7 | 28.1 |
| They and the log threads never poll | 1.0 | 6.7; 4.3; 4.7; 5.8 | 27.5 |
| A busy thread yields after each iteration | 0.8 | 5.9; 4.8; 6.3; 4.8 | 29.1 |
| Polling resumes after 10 ms | 0.9 | 9.4; 3.5; 7.7; 6.7 | 29.4 |
| A busy thread without events sleeps for 100 µs | **1.6** | 6.3; 3.8; 4.2; 4.4 | **21.6** |

No variant reaches 3 ms. The last saves six cores at the same p99 or better, but lengthens the median by 60%. It would suit a deployment that pays for CPU time.
In every variant, 1.8 to 2.7 threads on average wait for a vCPU. In the first series, `SCHED_RR` lowered that from 4.0 to 1.6, and the median of each 2 ms's longest latency in a burst from 6.8 and 5.5 ms to 3.0 and 3.0.
So the kernel's placement of about 45 active threads is a large part of this tail. It is no default, because it needs a privilege, and polling threads would starve other programs.

### The first burst

It is 3% of a load of 5 s, so it alone sets that load's p99. Its longest latency was 43 to 50 ms in the first series' three loads.
The generator started new threads for each phase, and now keeps them. Connections of large requests, such as those of the scan before the load, now also have [other threads](../docs/architecture.md#front-end-threads). The two were not measured separately.

| Longest latency in the first 120 ms, second series | Healthy, ms | Survivor, ms |
|---|---|---|
| Default | 44; 26 | 25; 21 |
| The same under `perf record` | 92 | 69 |
| Placement every 5 ms, and thread counts every 9 | 28; 42 | 36; 23 |
| At least six threads for each pool | 24 | 29 |
| `SCHED_RR` | 29 | 38 |

In every variant the first 10 ms carried at most 227,000 requests/s, of 368,000 offered, and the backlog then drains only at the margin between the burst and the capacity.
I suspected the generator's page faults, threads packed onto few vCPUs, and a late placement. The profile shows none of them: a survivor's first 15 ms ran on all 32 vCPUs, page faults took 0.1 cores more than in the second burst, and faster placement changes nothing.
The log threads do a third of their later work in that time, so the first writes are the next suspect.

## What stands in the way

| Figure | What stands in the way | Next |
|---|---|---|
| 75% of the roofline | The machine has no reserve, and GCM, copies and wake-ups are 40% of the work. Nothing else is above 5%. | Repeat five threads for each pool, the shorter backoff, libgcrypt and link-time optimization in one series with more periods. Each may be worth 2 to 4%. |
| A p99 of 3 ms | The first burst; after it, waits for a vCPU | Stamp the first writes of a load, as in [5200](5200-what-the-slowest-requests-wait-for.md). Measure with the generator and the shelves on other machines. |
| The shelves' 2.9 cores at depth 1 | They are the price of reads in 65 instead of 139 µs ([6102](6102-thread-counts-polling-and-the-first-burst.md#depth-1)), and are unchanged. | |
| A survivor's write latency at the peak | Not examined | |

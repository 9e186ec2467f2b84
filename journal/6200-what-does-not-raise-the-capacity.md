# What does not raise a survivor's capacity

## Problem

A survivor reached 68% of the roofline, at 59 µs per request against 38, and the load generator took 12.7 more ([5204](5204-where-the-time-goes-at-9fa95ba1.md)).

## The profile

A survivor at capacity on a heavily loaded Zen 4 VM, as shares of all processes' CPU time.

| Part | % | In the roofline |
|---|---|---|
| GCM: encryption; decryption | 7.0; 4.6 | Yes. The product encrypts into colder buffers. |
| The kernel's copies for sockets and tmpfs, and its zeroing of new socket pages | 13.8 | Yes |
| Context switches and wake-ups | 9 | No: its threads are pinned, and never block. |
| Copies in user space, mostly the first touch of a request's buffer | 7.8 | No |
| Map lookups and the read cache's filter | 4 | No |
| The generator's pattern | 1.9 | At a fraction of the cost |

The rest is a long list below 1% each. The shelves' largest items are the kernel's copies, GCM and wake-ups; their own code has no item above 0.2%. So the roofline's shelves do the same work, on nine threads that never sleep.
Mapping the disks would save `pread`'s copy, but only on tmpfs, so it is not built.

## Variants

Thousand requests/s for 3 s on pools of 1 GiB, on a quiet Zen 3 VM with 32 vCPUs, tmpfs and polling threads. The variants took turns. The first run of each series had a contended host.

| First series | Capacity |
|---|---|
| Default | 360; 363; 375 |
| Huge pages for the heap | 346; 374; 394 |
| All processes under `SCHED_BATCH` | 367; 378; 397 |
| One data thread in each shelf, instead of up to three | 285; 396; 393 |
| Two encoders instead of three | 359; 388; 384 |
| A shelf's thread passes connections on at 60% instead of 90% | 311; 376; 355 |

I read that as gains of 3 to 6% each. But the default always ran first in its group, and a second series with a rotated order repeated none of those that it tried. In that one, a shelf's thread passed connections on only after 50 ms of overload.

| Second series | Capacity | Write p99 at 260,000/s, ms | Worst pause of two kills, ms |
|---|---|---|---|
| Default | 360; 375; 361 | 52; 62; 42 | 91; 72; 65 |
| Huge pages | 337; 366; 352 | 59; 59; 40 | 62; 44; 60 |
| Huge pages, and the worker threads under `SCHED_BATCH` | 358; 358; 371 | 137; 100; 46 | |

| Decision | Reason |
|---|---|
| **No huge pages for the heap** | The capacity was 2% lower over the second series, and 3% higher over the first. The pause at a kill was shorter in all three runs, but six kills do not show that. Each idle process takes 4 to 8 MiB more. |
| No `SCHED_BATCH` | No gain, and a longer tail |
| A shelf still passes connections on after 10 ms | With 50 ms, the shelves took 20 µs as before. That is also half of a burst. |
| The counts of data threads and encoders stay | One volume's reads and writes need them. |

## The load generator

A sector is now a table plus its hash, instead of a stream with a multiplication per word. In a microbenchmark, filling 8 KiB takes 0.40 instead of 0.87 µs, and verifying it 0.44 instead of 1.07.
The generator took 11.9 to 13.6 µs per request afterwards, so that gain is within the noise of a whole run. Its largest item, 2% of all CPU time, is the client library's copy into each read's cold buffer.

An open loop also constructed all its request slots after its clock had started, in the first burst. They now grow on demand. That gain is not measured alone.

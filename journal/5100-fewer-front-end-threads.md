# Fewer front-end threads

## Problem

With connections spread over all 12 front-end threads, the peak's median read was several times that of 6cec25df, and a request cost more CPU than before. At the peak the two
controllers' 24 threads blocked 54,000 to 62,000 times a second, for 121,000 requests. In a profile of that load, `epoll_pwait2` with its `schedule` took 25% of those threads and polling 10%. At capacity,
waking the receiver of a send took up to 15%. Each thread had three shelf connections for each of two pools, and sent about two reads with each system call.

The roofline's threads never block, and each has one set of shelf connections.

## Design

`ActiveThreads` gives each pool as few threads as its load needs, and other ones than those of the other pools.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What sets the number | The threads' measured busy time | Requests per thread as a constant. On a slower CPU, or with costlier requests, the threads would limit the rate and so keep their own number low. |
| Whose number | Each pool's | One count for the controller (464091a1). Batches form per pool and thread, so a shared thread sends twice as often. |
| The target utilization | 90% in the busiest 40 ms of 2 s | 70% in 20 ms (1fb54c8f). Utilization is elastic: a thread's batches grow with its load, and the drain of any backlog looks like saturation. |
| A sudden load | All threads for 300 ms, and idle connections return to all threads | Growing from the current number takes 40 ms for each doubling, which is a takeover's whole budget. |
| A connection with rare requests | Stays until it has sent about 32 | It would move twice for each request. |
| A thread with 96 outstanding reads | Passes on only those of a connection that dominates it | Passing on any. Such reads mostly wait for a commit or an ownership check, and the loop, which is the serial stage, must then send their replies. |

## What each change gains

Zen 3 with 32 vCPUs, deployed pools of 2 GiB on tmpfs, polling threads, one binary with switches, and 2 s for each cell. The four values are four runs, in the same order in each row. In the first two the vCPUs
waited 55 and 93 s for their host. **This build had neither I/O threads nor log threads, so its loops were saturated**, and each wake-up that they sent counted.

| The peak, healthy | Read p50, ms | Front ends, µs per request | Their wake-ups, thousands/s |
|---|---|---|---|
| All 12 threads | 5.1; 9.2; 4.1; 3.1 | 70; 58; 71; 80 | 54; 47; 59; 62 |
| A target of 70%, which chose 4 for each pool | 2.0; 5.5; 2.0; 1.4 | 67; 54; 65; 66 | 4; 9; 3; 2 |
| 2 for each pool, and no read passed on | 0.70; 2.6; 0.50; 0.46 | 33; 32; 33; 34 | 1 |

| A survivor's capacity | Thousand requests/s | Front ends, µs per request |
|---|---|---|
| Both pools on all 12 threads | 269; 235; 304; 301 | 30.7; 32.8; 28.0; 29.9 |
| 6 for each pool | 276; 253; 311; 306 | 29.6; 30.3; 26.8; 28.1 |
| And no read passed on | 285; 263; 307; 309 | 27.4; 27.9; 26.2; 27.3 |
| And 4 for each pool | 298; 312; 338; 323 | 23.6; 23.4; 22.0; 22.9 |

A second series had the log threads and the final rules, on a host that kept the vCPUs waiting for 108 to 246 s in each run of 65 s. So only its order means something. Both controllers were running.

| Threads for each pool | The peak: read p50, ms | Capacity, thousand requests/s |
|---|---|---|
| All 12 | 4.1; 4.1; 11.1; 6.9 | 222; 243; 226; 290 |
| As `ActiveThreads` chose: 4 at the peak, and 5 to 8 at capacity | 3.6; 0.93; 4.8; 1.45 | 245; 293; 249; 292 |
| Fixed: 2; 3; 2; 3 at the peak, and 4 at capacity | 3.0; 0.38; 2.3; 0.36 | 256; 356; 285; 292 |

**It still chooses too many.** Busy time includes the time in which a thread is preempted, so an overloaded machine gets more threads, which overload it further. The row with the choice also includes each load's first 300 ms on all threads,
and the 2 s for which their higher busy time is remembered.

## What gained nothing

| Guess | Measurement |
|---|---|
| `sched_yield` between polls takes time from the other vCPU of the core. | With `pause` instead: 274,000 against 285,000 requests/s. |
| Polling for 2 ms, without the backoff, avoids the wake-ups. | It does, and capacity rose by 7 and 13% in two runs, for 20 to 30% more CPU and a p99 that was 1.5 to 3 times as long. Four threads for each pool gained as much. |
| Reusing the last reply buffer keeps it cached, and saves the 5.7% in `operator new[]`. | 307,000 against 320,000 without it, which is within the noise. The allocator's share in the profile fell from 4.3 to 2.7%, and the copy takes the cache miss instead. It stays for that. |
| Huge pages for the heap save TLB misses. | 301,000 to 309,000 with them, and 304,000 to 311,000 without. |

## Idle CPU

An idle controller's front-end threads woke 166 times a second and its encoders 76, for the ticks of their `ShelfClient`s, and the shelves' loops answered a keepalive on each of about 400 connections every second.
The pool's loop already detects a failed shelf. So the other threads' clients now tick only while they have a request, and send a keepalive every ten shelf timeouts. A reader also had a second connection, which it never used.

All servers of an idle pair then took 8.2% of a core, against 13.4% before and 7.7% for 6cec25df. That is one run of 4 s of the three side by side, on a loaded Zen 5 machine, without a manager. It includes the removal of the I/O threads.
The shelves' loops fell from 3.35 to 1.45%, and the front-end threads from 1.8 to 0.2%.

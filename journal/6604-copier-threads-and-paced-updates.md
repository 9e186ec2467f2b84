# Paced updates, and copier threads that gained nothing

## Problem

A first copy ran at 0.36 to 0.42 GB/s, against 1 GB/s. With replication, a writer's p99 was 1.6 to 1.7 times its p99 without, against 1.5. That ratio was from a busy VM.

## What was built

- **Threads.** Up to four further threads, each with its own connections to both pools, copied the ranges of 64 KiB or more. Commit 21bac7ec has them. **They are removed again.**
- **Pacing.** An update whose size the change log gives is spread over 60% of the interval, for at most 3 s and at no less than 16 MiB/s. The last update before a switch is not.

## Measurement

A quiet VM of 32 cores, alternating builds of one commit with both changes and with neither. The threads affect only the first copy, and the pacing only the loads.
A limit of 62 s on each run cut off four of the six replicated loads. The VM's CPUs waited for their host during the first run.

| Measure | Neither | Both |
|---|---|---|
| First copy of 2 GiB, MB/s | 292; 509; 489 | 367; 471; 563 |
| The copier's CPU time for it, s | 4.4; 3.4; 3.5 | 5.2; 4.4; 5.1 |
| The same copy over 80 ms, MB/s | 265; 262 | 249; 277; 261 |
| The writer's p99 alone and replicated, µs | 492 and 717: 1.46 | 428 and 590: 1.38 |
| Its p99 alone in the other runs, µs | 9,830; 457 | 700; 528 |
| Longest lag, s | 4.0 | 4.1 |

So on a quiet machine the p99 met its target without pacing too, and one run of each does not prove the gain. Pacing stays, because it is small and cost 0.1 s of lag.

## The wrong guess

The copier's one thread was 80% busy, so it looked like the limit. With four threads and sparse disks, a copy of 4 GiB sent 695 MiB in its first second, and then 370 MiB/s:
once the destination's journal is full, its checkpoints set the rate. In those 10 s, the destination's mirror thread and its partner's loop ran for 7 s each, and one data thread of each shelf for 5 to 6 s.
Preallocated disks, which are the production default and which the benchmark now uses, gave about 500 MB/s.

Hosts' streams reach 1.1 to 1.3 GB/s in an aged pool. Why a first copy reaches under half of that is not known. Candidates are the first touch of new journals and disks in a run of 4 s, its start of 0.4 s, and two sites on one machine.
Measure a host's stream into the same new pool first. One thread bounds the copier near 600 MB/s, so the threads will be needed once the destination is faster.

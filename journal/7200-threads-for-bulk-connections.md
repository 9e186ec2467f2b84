# Threads for bulk connections

## Problem

A snapshot scan beside a database had fallen from 2.5 to 0.7 to 1.2 GB/s ([6204](6204-where-the-time-goes-at-74e3d3b5.md)).

Since [5100](5100-fewer-front-end-threads.md), a pool gets one front-end thread for each 800 MB/s that it already carries. The latency window admits a second 1 MiB read only if that is hardly slower than a lone one,
which it cannot be on the same thread. So each of the two rules kept the other at its minimum. The scan's load also drove the database off the loop, onto the scan's threads.

## Options

`bench/deployed.py scan` on a quiet 32-vCPU VM with tmpfs and polling threads. **Each cell is one run of 2 s**, and all ran on one build, commit a012f7d8, whose variants are switched at run time.
The database's p99 alone varied from 0.35 to 0.87 ms, so ratios that differ by less than a half show nothing.

| Own threads for bulk connections | The shelves pass them on | Latency window | GB/s | The database's read p99, ms | As a multiple of that alone |
|---|---|---|---|---|---|
| No | No | As before | 1.07; 1.31 | 1.43; 1.26 | 2.2; 1.5 |
| No | No | Fixed at 3 MiB | 1.74 | 12.7 | 7.4, of a disturbed 1.7 ms |
| **Yes** | No | As before: **the choice** | 2.68 | 1.39 | 1.75 |
| Yes | No | Fixed at 3 MiB | 2.57 | 0.84 | 1.5 |
| Yes | To the first data thread | As before | 2.88 | 1.03 | 1.9 |
| Yes | To the first data thread | Fixed at 3 MiB | 2.97 | 1.51 | 1.7 |
| Yes | To the first data thread | Rounds of at least 16 requests; factor 2 | 2.27 | 0.84 | 2.4 |
| Yes | To each in turn | Fixed at 2, 3, 4 and 6 MiB | 3.26; 3.22; 2.51; 2.92 | 0.78; 1.55; 1.16; 2.15 | 1.7; 2.0; 2.1; 3.9 |
| Yes | To each in turn | Rounds of at least 16 requests; factors 1.25 and 1.5 | 1.55; 2.01 | 0.90; 1.02 | 1.1; 1.3 |

I expected that the window's rounds of one or two requests were too noisy, and that the database's reads waited behind the scan's batches in the shelves' loops. Longer rounds only slowed the window's growth.
The shelves' rule gained 7 to 25% of the rate and nothing visible in the p99. It must guess a connection's class from the sizes of its batches, and could misjudge a survivor's bursts, so it is left out.

## The rule

A connection becomes a bulk one when requests over 64 KiB are three quarters of its load, and stays one down to a half. It counts as another pool's load does: it neither ends the placement on the loop, nor adds active threads.
The rule covers writes too, because the placer does not know a request's direction, and their encryption holds a thread as long.

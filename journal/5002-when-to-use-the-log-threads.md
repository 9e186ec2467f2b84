# When to use the log threads, and when to forward

## Problem

The [log threads](5001-log-threads.md) first worked from a backlog of 32 KiB, and polled. A commit with local logs then makes six hand-offs instead of two, and on a VM each wake-up can wait for a vCPU.
Forwarding adds another, and loads the shelves' loops, which also answer a survivor's ownership checks.

## Measurements

One binary with switches, as six pairs that `bench/deployed.py --trials 1 --duration 3 --capacity 1G --target-rate 200000` loaded in turn, with `journal.log = "controllers"`. Zen 3, 32 vCPUs, tmpfs.
Each cell lists three runs. In the first, the vCPUs waited 150 to 265 s for their host, and in the others 2 to 47 s.

| Healthy pair, ms | Peak: write p50 | p99 | 200,000 requests/s: write p50 | p99 |
|---|---|---|---|---|
| Two threads from 32 KiB, polling | 1.67; 0.86; 0.90 | 45; 18; 22 | 2.8; 2.4; 2.1 | 27; 16; 11 |
| No threads | 1.03; 0.52; 0.55 | 55; 35; 33 | 2.2; 1.9; 1.6 | 54; 36; 17 |
| One thread | 1.36; 0.80; 0.69 | 33; 26; 27 | 2.3; 2.0; 1.8 | 15; 23; 22 |
| Two, without a request to poll | 1.67; 0.99; 0.84 | 41; 14; 15 | 2.9; 2.0; 2.0 | 22; 18; 11 |
| Two, and local log batches below 128 KiB on the loop | 1.60; 0.54; 0.41 | 45; 32; 16 | 2.2; 1.8; 1.6 | 41; 20; 18 |
| That, and threads from 256 KiB for 20 ms | 1.33; 0.57; 0.50 | 33; 18; 16 | 2.5; 1.7; 1.5 | 36; 19; 10 |

| Survivor | 200,000 requests/s: write p50, ms | p99 | Capacity, thousand requests/s |
|---|---|---|---|
| Threads from 32 KiB, polling, always forwarding | 1.68; 1.21; 1.27 | 14; 11; 13 | 332; 356; 366 |
| No threads | 1.44; 0.98; 1.02 | 27; 17; 13 | 298; 304; 321 |
| Forwarding from a backlog of 512 KiB | 1.41; 1.21; 0.98 | 13; 12; 9 | 342; 378; 364 |
| That, without a request to poll | 1.31; 1.02; 1.06 | 14; 10; 11 | 342; 367; 368 |
| That backlog, and groups from 128 KiB | 1.61; 1.17; 0.90 | 15; 13; 46 | 314; 375; 378 |
| That backlog, and threads from 256 KiB for 20 ms | 1.51; 1.02; 1.00 | 12; 8; 16 | 276; 371; 377 |

- The threads raise a survivor's capacity by 11 to 17%, and halve the peak's p99 in the quiet runs. Used too early, they raise its median by two thirds.
- Most of that cost is the local log's hand-offs, on both controllers.
- Asking the threads to poll gains nothing. They still poll while a quarter busy, as every loop does.
- The gain of forwarding later is within the range of these runs. It is kept because it removes a hop: on separate machines with a round trip of 3 ms, a lone write of 64 KiB took 12 ms with forwarding and 8.4 without.
  A controller whose links are the limit has a backlog, and so still sends each byte once.
- On those machines a saturated survivor had only about 200 KiB outstanding, and since the pipelined groups it sent 3.6 to 4.0 bytes per host byte instead of 3.0 to 3.4, probably because more groups fell below
  the former limit of 32 KiB for a forwarded write. So that limit is gone, and 64 KiB in several groups count as a backlog while a write takes 2 ms. **That rule has not run on separate machines.**

Chosen: the last row of each table, without the request to poll. The limits shrink with rings below 16 MiB, so the simulator's rings of 2 MiB reach them.

## Other changes

A thread prefaulted the ring ahead of its head, which took about 1 µs per 8 KiB on each controller. On tmpfs nothing write-protects a page, and a store after `MAP_POPULATE` caused no fault, so it now runs only on other file systems.

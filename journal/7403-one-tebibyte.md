# One tebibyte on real processes

## Problem

The largest run had mapped 464 GiB (6400). Its deletion took 9.5 times as long as that of 100 GiB, and its owner held 2.8 times its map cache. Neither was explained.

## The run

[store.md](../docs/store.md#scale) has the table. The fill took 40 minutes on six cores, at 442 MiB/s. It was not undisturbed:

- 6f03c94e wrote the first 590 GiB. The benchmark's pool was still sized for a headroom of 1/10, and a run with 100 GiB had just ended in `ENOSPC`. So the capacity was raised, both controllers restarted
  with the changes of 7400 to 7402, and the disks grew, all under load.
- The virtual disk ran short of space, so three of its six shelves were killed and moved to tmpfs, one at a time.

The host saw no error. The checks read about 12,000 random blocks, and all were right. A repetition stopped once at a block that held the pattern of the random writes before it, so the later ones accepted that pattern too.

| Figures | Load average of the 32 vCPUs |
|---|---|
| 100 GiB | 40 to 60. The deletion of 20 s ran at about 110, in the emptied large pool, with 6f03c94e. |
| 1 TiB, first run | Above 100. The three pauses spent 53 to 104 ms in fencing 12 shelves, and 17 to 24 ms in opening the store. |
| 1 TiB, later runs | 11 to 25. Opening took 13 ms. |
| 1 TiB, deletion | 25, rising to 100 |

## What grows

| Cost | Result |
|---|---|
| Pause, cold reads, random reads and writes | The same at both sizes, within the spread of the load |
| Rebuild | 9 times for 10.2 times the data, at a low load |
| Memory | 1.19 times the cache's growth, after 7401 |
| Deletion | Linear: 3.3 to 5.0 GiB/s for 100 GiB, and 4.1 for 1 TiB, evenly from start to end |

**The deletion's growth was an error of the benchmark.** 100 GiB took 9.6 s again, but a profile of that run showed almost no freed block. The deletion started 20 s after the last takeover, the automatic giveback came at 30 s,
and a pool without an owner reports 0 logical bytes, which the benchmark took for the end. It now waits for the giveback first.

A deletion costs the worker 0.7 µs for each block without encoder threads, and the profile is flat: 13% in the pending updates, 11% in merging tombstones through the levels, and 6% in counting freed fragments.
Dropping whole subtrees would save the first two, but each leaf must still be read to free its blocks. It is not built.

## Earlier figures

The run that stopped at 464 GiB had all 32 vCPUs, at a load average of 70 to 170. Its deletion of 100 GiB has the error above.

| Mapped | 100 GiB | 464 GiB |
|---|---|---|
| Used, without the map | 1.6 GiB | 7.5 GiB |
| Owner's memory after the fill and random reads | 391 MiB | 1,643 MiB |
| A new owner's memory after 20 s of random writes | 318 MiB | 436 MiB |
| Partner's memory | 48 MiB | 49 MiB |
| Random reads and writes of 8 KiB per second, through one gateway | 16,000 and 12,000 | 28,000 and 40,000 |
| Pause of a reader at three kills of the owner | 30, 55 and 37 ms | 20, 27 and 27 ms |
| Median of the next 100 reads, and of the reads before | 1.9 to 2.0 ms; 0.8 to 1.5 ms | 1.8 to 2.1 ms; 0.8 to 1.4 ms |
| Rebuild of one disk | 6.7 s | 34 s |
| Deletion | 9.3 s | 89 s |

### The map alone

These figures come from `build/store_scale 1T` at commit `b028a92`.
Data blocks are discarded, pages are kept in memory without parity, and no garbage collection runs.
The cache is 1/1792 of the mapped size, and the times after a takeover include 200 µs per round of
reads. Each size ran once, at a load average of 13 to 37. The last column is extrapolated.

| Mapped | 10 GiB | 100 GiB | 1 TiB | 25 TB |
|---|---|---|---|---|
| Map on disk | 69 MiB | 680 MiB | 6.8 GiB | 155 GiB |
| Pages that should be in memory | 4.2 MiB | 42 MiB | 428 MiB | 9.5 GiB |
| Memory used, without the read cache | 5.9 MiB | 58 MiB | 587 MiB | 13 GiB |
| Open | 0.8 ms | 0.9 ms | 1.7 ms | 2 ms |
| Blocks read to open, in one round | 33 | 46 | 49 | about 60 |
| First read after it | 2.6 ms | 2.6 ms | 5.0 ms | 6 ms |
| First checkpoint of 8,192 writes | 73 ms | 112 ms | 298 ms | 0.5 s |
| Page reads per random read | 0.94 | 0.97 | 0.98 | 1 |
| CPU per random read | 5.1 µs | 7.5 µs | 20 µs | |
| Page writes per random write | 0.14 | 0.20 | 0.26 | 0.34 |
| Page reads per random write | 0.10 | 0.10 | 0.10 | 0.10 |

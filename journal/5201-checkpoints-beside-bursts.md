# Checkpoints beside bursts

## Problem

The target load's bursts need the whole machine ([5200](5200-what-the-slowest-requests-wait-for.md)), and checkpoints take about a sixth of it. They were meant to wait during a burst, but the detector needed
1.5 times the mean write rate. That is exactly the burst, and a saturated controller never passes that much to the pool.

## Changes

| Change | Kept |
|---|---|
| A burst is 1.2 times the mean of writes and small reads, over two windows of 5 ms. After 300 ms it becomes the mean, so that a load's start does not leave the journal 40% full. | Yes |
| A checkpoint uses only as many encoder threads as its backlog needs, and none below a tenth of the ring (commit 5324d68b) | No |
| Block reads reuse slots instead of allocating, a miss of the read cache takes no lock, a thread keeps 1,024 map pages instead of 256, and reads from tmpfs share one buffer | Yes, but **not measured alone**. The profile bounds them at about 3% together. |

## Figures

Commit 55ec628b with the probes of entry 5200, on that kind of machine. It also has the log threads and the packing of front-end threads, which explain most of the gain since that entry.
The roofline was 553,000 requests/s. The variants took turns under one load, for two or three bursts each, and each latency covers the 0.7 s around them. That is too little to trust differences under a third.

| p99 of reads; of writes, ms | Survivor, 85% of the scaled target load | Scaled peak, healthy | Survivor's capacity, thousand/s |
|---|---|---|---|
| Deferral, all encoders: **the choice** | 6.3; 7.0 | | 324 |
| Deferral, at least one encoder | 6.5; 7.8 | 0.9; 1.5 | 328 |
| Deferral, none at a low fill | 8.6; 9.9 | 1.2; 1.6 | 327; 334 |
| No deferral, all encoders | 10.9; 10.5 | 1.0; 1.8 | |
| No deferral, none at a low fill | 8.6; 12.2 | | |

I expected fewer active threads to shorten every hand-off. But a worker that encodes was worse, and one encoder was no better than three, so that code is gone again.

The rows below have no encoder at a low fill, and so compare with the third row above.

| Variant | 85% of the target load | The whole, 260,000/s | Peak | Capacity |
|---|---|---|---|---|
| None | 8.6; 9.9 | 7.3; 9.9 | 1.2; 1.6 | 327; 334 |
| Polling goes on after a long yield | 7.1; 9.0, at half the p50 | | 1.2; 2.0 | 339 |
| That, and for 1 ms | 6.5; 8.8 | 12.8; 14.7 | 1.1; 1.4 | 347 |
| No polling | | | 2.0; 4.4 | 318 |
| A shelf's thread passes connections on at 60% instead of 90% | | 10.6; 11.8 | | 357 |
| No data connection on a shelf's loop | | | 1.6; 2.2 | |
| Huge pages for the heap | | 5.7; 6.4 | | 382 |

The last three had their own loads, with 0.1 to 0.4 cores stolen instead of 1.4 to 1.8, so their capacities are not comparable.

## A read cache that follows writes

A model of the target load gives 27% of the reads to the journal, 16% to the read cache and 57% to the shelves, as counted on the real pair. If a checkpoint replaced the cached version of each block that it writes,
the shelves would get 47%, for 57% more insertions. That is an estimated 2% of the CPU on tmpfs, and it is not built. Admission by volume and block instead of by address gains nothing.

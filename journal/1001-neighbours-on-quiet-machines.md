# Neighbours on quiet machines

## Problem

`bench/neighbours.py` had run only on an overloaded VM, and with half of the known neighbours. The [figures](7290-figures-of-earlier-builds.md#a-database-beside-its-neighbours) are from
otherwise idle VMs. Most of the work was to get a p99 alone that means something.

## The benchmark

| Finding | Change | Effect |
|---|---|---|
| The database zeroed its volume, so most reads found holes. | It keeps the data. | Not measured by itself. |
| The neighbours' generators raised the database generator's own send delay from 0.2 to 0.7 ms at p99. | Each machine of a deployment gets its own CPUs. | On another VM, that delay stayed at about 0.1 ms. |
| On a fresh VM, the p99 alone was 3 to 7 ms. | The disks' pages are populated first. | 0.8 to 1.3 ms in the next runs. The host's load may have changed too. |
| Wrong guess: halted vCPUs wake slowly. | A `SCHED_IDLE` busy loop on each vCPU | Still 3 to 7 ms. Dropped. |

Before the last three rows and the changes below, single runs had these ratios: connections 8.2, NVMe trims 6.4, small writes 6.1, large reads 5.6, moves 5.4, scrapes 4.5 and zeroing 3.0.

After six neighbours of the series on 32 CPUs, the p99 alone rose tenfold, and the VM's steal time rose too. These rows were therefore repeated on another VM:

| Neighbour | p99 alone, ms | p99 beside it, ms | Ratio |
|---|---|---|---|
| `empty-block-status` | 0.6; 0.8; 4.8 | 0.9; 1.4; 9.0 | 1.48; 1.60; 1.92 |
| `limited-writes` | 8.6; 8.1; 9.9 | 9.5; 16.2; 11.7 | 1.19; 2.81; 1.20 |
| `stopped-reader` | 5.5; 6.6; 6.4 | 6.9; 5.8; 14.9 | 1.75; 0.95; 2.36 |
| `refused-reservations` | 12.8; 10.2; 9.0 | 2.0; 6.1; 7.5 | 0.17; 0.59; 1.70 |
| `snapshots` | 8.3; 6.7; 3.7 | 8.0; 14.2; 7.3 | 0.96; 2.49; 2.25 |
| `status` | 3.5; 6.4; 7.5 | 12.8; 6.8; 1.1 | 3.63; 1.10; 0.15 |
| `scrapes` | 6.8; 2.3; 2.4 | 6.5; 3.0; 1.5 | 1.04; 1.71; 0.71 |
| `connections` | 2.7 | 2.4 | 1.10 |

Four rows have only two runs, because the second VM's time ended.

## The product

| Cause | Change | Evidence |
|---|---|---|
| One receive of NVMe trims became up to 16,000 requests in one iteration, before the scheduler could order them. | The connection yields after 128 ranges. | A unit test counted 8,192 requests in one iteration before, and fewer than 1,024 after. One noisy pair of runs had a write p99 of 3.3 and 2.4 ms. |
| Readers were chosen by their number of reads, so a database shared the first one with a stream while the others were idle. | Large reads start from the last reader. | A unit test. The comparison with and without it was within the noise, so its gain is unmeasured. |

## What stays missed

| Neighbour | What is known |
|---|---|
| Small writes, 1.8 to 2.9 | The window grows until the neighbour's mean latency has risen by a quarter, which is at over twice the peak load. [0681](0681-a-database-beside-its-neighbours.md) found a smaller window no better. Pacing such writes as bulk was not measured, and would cost a busy database its bursts. |
| Listings, 2.1 to 2.4 | A profile shows the pool's loop no busier than alone. The cause of the tail was not found. |
| Clones, versions and large writes, in one run each | Not examined. |
| Writes with 5,000 snapshots, 1.9 | Alternating with a plain volume in one pool, without moves and on a busy VM, the ratios were 1.09, 1.28 and 1.16. So either the moves or the VM's drift cause the rest. |

## Other inputs on a running pair

| Load | Result |
|---|---|
| 200 unaligned writes and trims at a limit of 7 requests/s, a takeover, and then a higher limit | Another volume of the gateway took 15 ms. The backlog drained 0.5 s after the change. |
| 600 NVMe reads and zeroings on six queues, at 20 requests/s | At most 9.1 s, with the alert. An unlimited volume on those queues took 21 ms, and a native host of the limited one 0.3 s. |
| 80 NVMe queues that never read 2.3 GiB of replies, half of them limited | Other hosts waited at most 0.44 s. The owner had 267 MiB, but 666 MiB in one sample, at about the time when the limit yielded. The excess over the budget of 512 MiB was not traced. |
| Shelves at 3 and 7 MiB/s, writes of 1,536 bytes, two streams with weights 300 and 100, and a kill | The streams got 3.1 to 1. The database waited at most 13 ms, and no shelf timed out. |

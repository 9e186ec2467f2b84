# Measuring full pools with the settings of a deployment

## Problem

`bench` zeroed its named volumes at every start, and its scratch volumes take at most a quarter of a pool. Every figure
therefore came from a nearly empty pool, without `journal.sync` and TLS, and with a working set near the read cache's size.
On those, a pair with one pool per controller carried the peak. Deployed, it carries about half.

## Verifying data that the run did not write

| Option | Result |
|---|---|
| Accept any well-formed sector of an earlier run | Passes a stale version, and cannot judge foreign data. |
| Take a block's first read as its contents | Leaves that read unverified, and most reads of a large working set are first reads. |
| Save each run's versions in a file | Also finds damage between runs, but a killed run or any other writer invalidates the file. |
| **Read the range first, and keep a CRC32C per sector** | Verifies every read of any data. Costs one scan and 8 MiB per GiB. |

Only the last was built. A checksum per sector, not per block, lets a large read that overlaps a write be judged
by the same rule as before. The scan warms the map cache, so only the rows that kill during the load see cold caches.

## Kills

A load per kill would spend most of its time on the scan and the read-back. One load runs through all kills, restarts and
givebacks instead, and each pause is taken from its timeline. The script sends SIGKILL itself, to hit a 100 ms burst.

## The generator's own delay

The report now has the time from when a request was due and had a queue slot until it was sent. With TLS and 8 KiB requests,
on 32 vCPUs that also ran the servers (eight pools, sync off), one run each:

| Load | Threads | Achieved per second | Send delay p50, µs | p99, µs |
|---|---|---|---|---|
| 240,000/s, half writes | 4 | 239,800 | 1,802 | 6,816 |
| | 8 | 239,400 | 42 | 1,622 |
| | 12 | 239,700 | 39 | 3,703 |
| 240,000 reads/s | 8 | 240,100 | 20 | 483 |
| 40,000/s from one host, as the busiest in a burst | 1 | 39,900 | 7 | 113 |

Eight threads stay the default: twelve were worse, probably because the polling servers left no idle CPUs.
Filling and checking sectors takes under a tenth of the generator's CPU; the kernel and TLS take two thirds.

## f8caeae

One trial of 8 to 15 s each, on an otherwise idle 32-vCPU AMD EPYC VM.

| Row | Writes/s | Write p99, ms | Read p99, ms |
|---|---|---|---|
| `peak` | 32,100 | 12,012 | 11,811 |
| `survivor` | 33,000 | 11,811 | 11,878 |
| `peak-4-pools` | 60,400 | 84 | 72 |
| `survivor-4-pools` | 60,100 | 46 | 51 |
| `plain-peak` | 60,100 | 61 | 62 |
| `plain-survivor` | 59,900 | 221 | 224 |
| `disk` | 30,100 | 206 (fio: 1.1) | 184 (fio: 0.6) |
| `disk-survivor` | 30,100 | 93 (fio: 2.3) | 94 (fio: 0.9) |
| `capacity` | 46,000 | | |
| `map-cache-capacity` | 45,100 | | |

The worst of four kills paused hosts for 499 ms, and for 819 ms beside imaging. Hosts on NBD reached 38,300 writes/s and those on
NVMe/TCP 47,300. A survivor served 107% and 104% of that: the share means little while the healthy pair misses the pace.

# The deployed table

The [main figures](#main-figures) are at the end. Both VMs had 32 vCPUs of an EPYC of family 25. The command was
`bench/deployed.py ROWS --capacity 2G` with both binaries; `idle` and `capacity-4-cpus` had 512M. No run was discarded, and none had a failed request,
a wrong read, or a takeover or lost mirror beyond the row's own kills.

The rows did not fit in the time after the last change, so those of b82c145 ran earlier and were not repeated.

| Commit | Rows | Seconds of load | Wall time, s | Time that the vCPUs waited for the host, s |
|---|---|---|---|---|
| cc63db2 | `peak` | 60 | 428 | 49 |
| | `survivor` | 60 | 419 | 5 |
| | `kill`, 102 times, without f8caeae | | 581 | 2 |
| | `plain-peak`, `plain-survivor` | 10 | 166 | 0.4 |
| | `capacity`; `kill` and `kill-imaging` with two kills | 6 | 309 | 3 |
| | `idle` | 10 | 139 | 0.3 |
| | `map-cache-peak`, once | 10 | 26 | 8 |
| b82c145 | `peak-4-pools`, `survivor-4-pools` | 10 | 184 | 45 |
| | `disk`, `disk-survivor` | 8 | 367 | 61 |
| | `nbd`, `postgres`, `depth-1` | 5 | 314 | **948** |
| | `nvme` | 5 | 99 | 2 |
| | `capacity-4-cpus` | 5 | 62 | 0 |
| | `nbd-disk`, `postgres-disk` | 5 | 215 | 28 |
| | `nvme-disk` | 5 | 117 | 2 |

The healthy pair waited ten times as long for the host as the survivor. These runs do not separate that from the mirror's cost.

## Figures that the manual omits

| Figure | f8caeae | New |
|---|---|---|
| Peak: write p50, ms | 396; 281; 294 | 0.79; 0.49; 0.51 |
| Worst kill between bursts, of 17, ms | | 53; 61; 61 |
| Worst pause with rejoins and givebacks, ms | | 99; 116; 111 |
| Imaging beside the peak, MiB/s | 140; 214; 221 | 454; 456; 458 |
| Four pools: read p99, ms | 73; 47; 42 | 14; 11; 8.7 |
| The same on a survivor | 34; 30; 27 | 8.0; 7.7; 7.4 |
| Disk: read p99, ms | 438; 222; 223 | 6.6; 10; 13 |
| The same on a survivor | 120; 121; 134 | 7.1; 8.7; 13 |
| Disk: write p99 as a multiple of fio's | 356; 113; 119 | 5.6; 7.6; 12 |
| The same on a survivor | 37; 43; 24 | 5.7; 6.5; 0.3 |
| NVMe/TCP on tmpfs, healthy: thousand writes/s | 52; 50; 53 | 60; 60; 60 |
| The servers' cores in it | 7.1; 7.5; 7.4 | **17.7; 18.0; 18.3** |
| NVMe/TCP on the disk, healthy: thousand writes/s | 23; 33; 19 | 22; 29; 34 |
| NBD on tmpfs, healthy | 16; 20; 22 | 17; 24; 21 |
| NBD on the disk, healthy | 29; 15; 16 | 29; 39; 17 |
| PostgreSQL on tmpfs, healthy: commits/s | 376; 361; 276 | 373; 382; 367 |
| PostgreSQL on the disk, healthy | 625; 620; 516 | 705; 656; 586 |

The healthy rates on the disk vary by a factor of two between runs, so a survivor's share of them says little.
Threads and polling cost CPU time: at equal load, a controller uses two to three times the cores of f8caeae's.

## Main figures

Each cell lists runs 1, 2 and 3. The pair is deployed unless the row says otherwise. A *survivor* serves both pools after its partner's death.

| Figure | f8caeae | b565d36 | Target | Result |
|---|---|---|---|---|
| Peak for 60 s: thousand writes/s | 28.7; 32.6; 31.5 | 60.1; 60.0; 60.1 | 60 | Met |
| Write p99, ms | 46,171; 46,171; 46,708 | 231; 17; 22 | 3 | Missed |
| Read p99, ms | 45,902; 46,171; 46,439 | 216; 9.6; 15 | 3 | Missed |
| A survivor at peak for 60 s: thousand writes/s | 38.2; 38.4; 37.2 | 60.0; 60.0; 60.0 | 60 | Met |
| Write p99, ms | 41,876; 42,413; 42,681 | 6.2; 5.0; 5.3 | 3 | Missed |
| Read p99, ms | 41,607; 42,413; 42,413 | 5.0; 3.4; 3.5 | 3 | Missed |
| A survivor's capacity, as a multiple of the peak | 0.84; 0.79; 0.77 | 2.07; 1.94; 2.05 | 2 | Missed in one run |
| Sync and TLS off, peak: write p99, ms | 49; 54; 27 | 1.00; 0.66; 1.07 | 1 | Missed in one run |
| Read p99, ms | 48; 54; 27 | 1.32; 0.84; 1.38 | 1 | Missed in two runs |
| The same on a survivor: write p99, ms | 89; 83; 66 | 1.4; 1.7; 1.3 | 3 | Met |
| Read p99, ms | 91; 86; 68 | 1.7; 1.9; 1.7 | 3 | Met |
| Map cache at its production ratio, peak: write p99, ms | | 14 in one run | 3 | Missed |
| Pause at a kill at peak: worst of 34 per run, ms | | 83; 116; 67 | 50 | Missed |
| The median of those kills, ms | | 49; 50; 45 | | |
| Worst of two kills, ms | 310; 340; 346 | 65; 66; 62 | 50 | Missed |
| The same beside imaging streams, ms | 518; 441; 532 | 159; 166; 177 | 50 | Missed |
| Idle servers, with a manager and etcd: % of one core | 7.6; 7.6; 7.4 | 7.7; 6.6; 7.3 | At most 10% worse | Met |

| Cores used | Controllers | Shelves | Load generator |
|---|---|---|---|
| Peak | 7.6 each | 5.4 | 4.0 |
| A survivor at peak | 12.5 | 5.9 | 4.0 |

The next rows are from a second VM and **a slightly earlier build**. It had no [encoder threads](../docs/store.md#encoder-threads), and its gateway used
[I/O threads](7290-figures-of-earlier-builds.md#nbd) by default. The host was heavily contended during the rows for depth 1, and for NBD and PostgreSQL on tmpfs.

| Figure | f8caeae | That build | Target | Result |
|---|---|---|---|---|
| Four pools per controller, peak: write p99, ms | 114; 65; 59 | 20; 14; 11 | 3 | Missed |
| The same on a survivor | 28; 25; 22 | 7.0; 6.7; 6.3 | 3 | Missed |
| Shelves on a disk, half the peak: write p99, ms | 463; 245; 251 | 19; 29; 34 | 15, or 1.5 times fio's | Missed |
| The same on a survivor | 121; 117; 125 | 20; 22; 28 | The same | Missed |
| NVMe/TCP hosts: a survivor's share of the healthy rate, % | 111; 114; 106 | 100; 100; 100 | 90 | Met |
| The same on a disk | 90; 125; 114 | 110; 77; 133 | | |
| NBD hosts: the same share, % | 104; 96; 107 | 112; 114; 115 | 90 | Met, but at only 17,000 to 28,000 writes/s |
| The same on a disk | 107; 220; 121 | 71; 70; 180 | | |
| PostgreSQL: the same share, % | 103; 112; 119 | 123; 110; 112 | | |
| The same on a disk | 107; 105; 99 | 117; 115; 126 | | |
| 8 KiB at depth 1: write p50, µs | 774; 733; 627 | 408; 383; 114 | At most 10% worse | Met |
| 8 KiB at depth 1: read p50, µs | 811; 782; 676 | 471; 428; 120 | At most 10% worse | Met |
| Capacity on 4 CPUs, with 512 MiB pools: thousand writes/s | 22.2; 20.4; 20.3 | 33.1; 32.0; 32.0 | At most 10% worse | Met |

### Bottlenecks

| Miss | Bottleneck | Roofline |
|---|---|---|
| The p99 at peak, and the capacity | A pool's loop is saturated in a burst, so the backlog of any stall stays until the burst ends. Its largest parts are checksums (18%), the allocator (11%), the kernel (10%) and encryption (8%). | A burst needs 120,000 writes/s, or 8.3 µs per request on a loop. The capacity is 117,000 to 124,000. |
| Four pools | Probably the machine: the mean peak takes 24 to 26 of 32 vCPUs. | Twice that work must fit in a burst. |
| Sync and TLS off | Not isolated. | The p50 is 0.10 to 0.15 ms. |
| The pause at a kill | The new owner starts with cold caches, and has no spare capacity in a burst. The busiest host gets most of the backlog. | The takeover's own steps take 4 to 8 ms. The second before a kill has pauses of up to 27 ms. |
| A kill beside imaging streams | The streams saturate the pair. | The second before a kill has pauses of 152 to 282 ms. |
| The disk | One device holds all three shelves, and writes 850 to 920 MiB/s on average. In a burst the log alone needs 940. | fio replays the mean load without bursts, at a p99 of 2.9 to 3.8 ms (98 in one run). |

[journal/1031](1031-busy-loops-poll.md) has what was tried.

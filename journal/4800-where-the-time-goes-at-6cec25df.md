# Where the time goes at 6cec25df

The machines are shared and differ by a factor of two, so compare only within a table. No run here lost data or read wrong data.

| Term | Meaning |
|---|---|
| Deployed | Durable through a power loss, with TLS on every native link, encryption and preallocated disks. Pools are 70% full and overwritten once, and the data is at least ten times the read cache. |
| Peak | 60,000 skewed 8 KiB writes/s and as many reads on one pair, at twice that rate for a tenth of each second |
| Target load | 100,000 skewed 8 KiB writes/s and 300,000 reads/s on one pair, 60% of them in one pool, at 1.5 times that rate for a tenth of each second |

## 1. The main job at full size

**One run** on 281 VMs: 40 pairs with every controller (4 vCPUs) and shelf (2) on its own machine, one load machine (2) for each pool, and one manager. It had 9,000 volumes,
2,400 hosts, `journal.sync`, TLS, encryption, and pools of 1 GiB that were 70% full, on the VMs' disks. The network is tunnelled, slow and uneven, with a round trip of at least 2 ms.
102 million requests had no error and no mismatch.

**The limit.** Just before the loads, with all links saturated at once, iperf3 sent 27,963 MB/s from the 80 controllers. A written byte must go to the partner once
and to three shelves 1.5 times, so the limit is 2.5 bytes sent per host byte. Controllers send **5.1**: the mirror 1, the log 2.1 and checkpoints 2.0.

| Load | Writes/s | The limit | Share | The links' bound at 5.1 | Share |
|---|---|---|---|---|---|
| 8 KiB writes, closed loop | 545,000 | 1,365,000 | **40%** | 669,000 | 81% |
| The same with as many reads, whose replies use the links too | 451,000 | 975,000 | 46% | 560,000 | 81% |
| 4 KiB writes, 1.2 million/s offered | **932,000** | 2,730,000 | 34% | 1,339,000 | 70% |
| 8 KiB, 240,000 writes/s and as many reads offered, with bursts of 2x, before the kills | 229,000 | | | | |

Rates cover the 16 to 21 s after 90% of the load machines had started. A machine that had not started counts as 0.

| Phase | Half | 90% | Last |
|---|---|---|---|
| iperf3 from one controller, MB/s | 342 | 154 | 56 |
| Fill a pool to 70%, s | 17 | 38 | 76 |
| Read it back, s | 7 | 20 | 51 |
| Closed loop: a pool's writes/s | 6,955 | 2,649 | about 1,800 |
| 1.2 million offered: a pool's write p50; p99, ms | 64; 10,800 | 705; 18,700 | 1,317; 23,800 |
| 240,000 offered, through the kills: a pool's write p50; p99, ms | 20; 189 | 112; 11,300 | 1,242; 34,100 |
| The same: a host's longest pause, ms | 241 | 871 | **14,422** |
| Ten owners killed at once: the takeover's own steps, ms | 43 | | 204 |
| Their hosts' longest pause in the next 3 s, ms | 232 | | 3,318 |
| Restart until the end of the giveback, s | 1.7 | | 6.0 |

Creating the 80 pools took 34 s, and the 9,000 volumes 106 s with 16 commands at a time. `status` took 0.33 s, and `volume list` 0.56 s.

| Median machine, closed loop | Product's CPU | Network's CPU | Stolen | Idle | Disk busy | Waiting for |
|---|---|---|---|---|---|---|
| Controller | 17% | 30% | 14% | 37% | 0% | Its links: 7.3 MB sat unacknowledged in its sockets, and a write spent 112 ms there |
| Shelf | 10% | 33% | 7% | 44% | 29% | Controllers |
| Load | 6% | 9% | 6% | 80% | 0% | Replies |

**Why the last were last.** The four slowest pools had controllers that lost 60 to 66% of their CPU to other tenants, with links of 56 to 107 MB/s. **A slow controller
also slows its partner's pool, and keeps its own:** beside one with 56 MB/s, a controller with 420 MB/s wrote 3,100/s. At the lightest load, 20 of 80 pools had a p99 over 2 s;
12 of them were in pairs with a controller at or below 206 MB/s. The 14.4 s pause came during the resync and giveback of a pair whose survivor had 90 MB/s.

One machine shows that too: with one controller on a fifth of a CPU, a pair carried 12% of what it did with that controller dead.

Two pairs on 15 VMs gave the same picture: 45,000 writes/s, 5.0 bytes sent per byte, and 78% of the links' bound.

## 2. One pair on 32 cores

Deployed, on tmpfs, with polling loops. Three alternating runs of 10 s on a quiet machine:

| | b565d36 | 6cec25df |
|---|---|---|
| Peak: write p99, ms | 197; 11; 13 | 72; 60; 18 |
| The same on a survivor | 16; 7.5; 7.7 | 25; 16; 11 |
| A survivor's capacity, thousand writes/s with as many reads | 96; 115; 129 | 102; 109; 112 |
| Pause at a kill: median of 8; worst, ms | 66, 42, 39; 149, 66, 78 | 60, 60, 44; 95, 76, 89 |
| One volume without sync and TLS: thousand 4 KiB writes/s; reads/s | 200, 192, 211; 257, 299, 300 | 217, 187, 190; 282, 237, 303 |

### The limit

The roofline program, `deployed_roofline.cc`, does only the unavoidable work: TCP, AES-GCM, XTS, checksums, rings and disk writes, on run-to-completion threads that share nothing. It has no map,
index, cache, skew or recovery. A survivor with three reads per write, on Zen 5, with the load divided equally among the pools:

| | Capacity, thousand requests/s | 400,000/s with bursts of 1.5x: p99, ms |
|---|---|---|
| Roofline, with today's write path, 12 threads | 899; 829; 838 | 0.9; 1.0; 1.1 |
| Roofline, writing once | 1,174; 1,087; 1,281 | 0.7; 0.8; 0.6 |
| **Product, 2 pools** | 370; 387; 368 (**44%**) | 797; 3,590; 2,819, and not carried |
| Product, 8 pools (one run) | 371 | 480 |
| Product, 16 pools with `threads.mode = "never"` (one run) | 449 | 304 |
| Product, 2 pools with 4 volumes each (one run) | 301 | |
| Product, 60% of the load in one pool (two runs, on 26 and 32 CPUs) | 240; 251 carried | 8,700; 8,600 |

**More pools alone gain about a fifth.** So the cost of a request matters as much as the serial stages.

With one read per write, on Zen 3, in thousand writes/s:

| | Product | Roofline: today's path | Durable local journals | Writing once |
|---|---|---|---|---|
| Healthy | 88; 95; 69 | 153; 200; 194 | 157; 224; 251 | 242; 249; 258 |
| Survivor | 104; 103; 100 | 192; 231; 217 | as today's path | 285; 265; 286 |
| Healthy, on the one disk | | 43; 40; 42 | 35; 39; 44 | 55; 50; 52 |

- Writing once needs large commit groups. At the peak it wrote 3.4 disk bytes per host byte instead of 2.1.
- Blocking instead of polling costs 18% and triples the p50. Authentication without encryption on internal links gains 14%, but is not TLS.
- **Leave some CPUs free when you measure a tail.** Thirty-two spinning threads lost up to 2.5% of their time in gaps of 1 to 45 ms; sixteen lost 0.01%.
- No design carries the peak's bursts on the one disk, which moves about 1,300 MiB/s of this mix.

### The profile

One aged pool at saturation with half reads, on 12 CPUs; µs per request without polling, as the mean of three profiles.

| Threads | TCP | File | TLS | XTS | Checksum | Parity | Copy | Allocator | Maps | Other | Total | Busy, each |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Loop | | | | 1.0 | 1.0 | 0.8 | 0.3 | 0.8 | 0.5 | 2.6 | **7.1** | **85 to 91%** |
| Its 3 I/O threads | 6.2 | | 3.7 | | | | 0.5 | 0.5 | | 0.9 | 11.7 | 43 to 60% |
| 2 readers | 1.1 | | 0.3 | 0.8 | 0.2 | | 1.0 | 0.6 | 1.8 | 1.4 | 7.1 | 44 to 49% |
| Worker, its I/O thread, encoder | 2.1 | | 1.7 | | 0.5 | 0.4 | 1.2 | 0.6 | 1.6 | 1.4 | 9.4 | 18 to 58% |
| Partner | 0.9 | | 0.5 | | 0.3 | | 0.3 | 0.1 | 0.1 | 0.6 | 2.8 | 33% |
| 3 shelves | 3.7 | 4.3 | 2.7 | | | | 0.3 | 0.4 | | 0.9 | 12.3 | 36 to 66% |
| **All**, with prefaulting | 14.1 | 4.3 | 8.9 | 1.8 | 2.0 | 1.2 | 3.5 | 3.8 | 4.1 | 7.9 | **51.5** | |

A written byte is copied 13.5 times by the kernel and 3 or 4 times by the product, passes GCM 10 times, and is checksummed 5 times, 3 of them on the loop.

| Load | Its serial limit |
|---|---|
| Mixed | The loop |
| Writes, 85,000/s | Checkpoints, which run one at a time through one I/O thread; then the loop, at 10.6 µs |
| Reads, 198,000/s | Both readers, at 10 µs. The loop takes 2.8. Not filling the read cache gains 12%. |
| 512 B, skewed, 75,000/s | `assemble_partial_blocks`, which reads the old blocks |
| 256 KiB to 1 MiB, 600 to 770 MiB/s | The mirror: 17 of 21 ms |
| The NBD gateway, 60,000 to 75,000/s | Its one thread: 12.6 µs, 8.8 of them in socket calls |

A patch that was not kept had these switches. They are not correct for production, and 5% is noise.

| Probe | Capacity | Loop, µs |
|---|---|---|
| None | | 6.2 |
| XTS, checksums and log parity on the I/O threads | +11 to 14% | 5.2 |
| Log parity in the checksum pass, and no verification before logging | +6% | 5.5 |
| Pooled buffers; a mirror window of 4 MiB instead of 256 KiB; readers copy journal hits | +3 to 4% each | 5.8 to 6.3 |
| Three I/O threads and a deeper window for the worker | −2%; pure writes **+21%** | 6.1 |
| **All of these** | **+20%**; pure writes +31% | **3.6** |
| No writer checks; eight log groups | No gain | |

- **The regression** since b565d36 measured 15%. The log's parity (`compute_lane_sum`) is about half of it.
- **The tail.** Every one of the slowest 1% was issued in a burst or within 50 ms after it. They wait in the host's queue, for the mirror's window and for the log. With bursts at two thirds of the capacity, the p99 was 2.0 to 2.5 ms.
- **A kill** pauses 16 to 18 ms between bursts, and 46 to 108 in one. The new owner serves after 5 to 10 ms. But its scheduler window restarts at 1 MiB, its I/O threads start after 13 to 23 ms, and its readers spend 18 ms
  in the allocator. Open windows and running threads took the median from 83 to 50 ms.

## 3. Where it stops scaling

Mostly single runs on 4 to 10 cores, and the backup on 26.

| Limit | Figure | Cause |
|---|---|---|
| **Reconnect storm** | After a 3 s stall of a saturated survivor, some of 500 hosts wait **until the load ends** (6.5 s with an I/O thread; 28 s for 1,000 hosts), and so does the resync. `status` calls it down. | `TlsHandshaker` does one step per loop iteration: 790 handshakes/s when idle, 20 to 36 under load. Hosts time out after 2 s and queue again. |
| Many busy hosts | 20, 500 and 2,400 hosts get 48,000, 23,000 and 8,000 writes/s; the last pause for 23 s | One send per reply, on the loop. The recommended 20 cores for 8 pools select no I/O threads, and those take at most 512 connections. |
| Backup beside a database | The scan gets 0.95 GB/s, and the database's read p99 rises 29-fold. One pass in 64 KiB reads evicts all of another volume's cached data. | Shared readers; only request size protects the cache |
| Sequential readers | No faster than random ones | No read-ahead |
| Many volumes on a gateway | Writes over 225 volumes are 3 to 6 times slower; 500 idle ones take 15% of a core | Each write can rewrite `SOCKET.clients`; each volume is polled |
| The real disk | Streams reach 0.25 of fio, and random reads 0.27 | 3.6 shelf bytes per streamed byte; 18 for a 512 B log |
| Rebuild | 4.4 times as long as its live data needs; by extrapolation 7.5 hours for 6 TiB, and 90 for a scrub | It repairs garbage too, at a fixed 400 MiB/s |
| A full pool without a shelf | 0.45 of its write rate | Garbage collection runs inside each checkpoint, on the one worker |
| Raw capacity | 2.75 bytes per usable byte | Parity 1.5 × garbage collection 1.375 × the reserve for a lost shelf 1.33 |
| Registering a host | 1.3 to 4.7 s with 80 pools and 2,400 hosts; 16 at once take 1.6 GB | `HostRegistry::update_replicas` reads every host from every pool, on each change and every minute |

No pool with more than 4 GiB of data has run on real processes, so the documented memory per TB is an extrapolation.

Synthetic clinical tables, indexes and WAL of PostgreSQL compress 1.5 to 1.7 times with LZ4 and 1.8 to 2.2 with zstd-3 in 4 KiB units, and up to a fifth better in 32 KiB units.
LZ4 took 11 µs to compress 8 KiB, and 2.6 to decompress it, on Zen 3.

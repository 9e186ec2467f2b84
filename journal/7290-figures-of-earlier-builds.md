# Figures of earlier builds of 0.2.0

This is [performance.md](../docs/performance.md) as it stood for commit 74e3d3b5. That page now has only what was measured on one later commit, by one method.

## Method

*Deployed* means `journal.sync`, TLS on every native link, encryption and preallocated disks, on pools that are 70% full and
overwritten once. The data is at least ten times the read cache. Every read is verified, and latency includes any
backlog. [benchmarks.md](../docs/benchmarks.md) defines each load and figure.

| Term | Meaning |
|---|---|
| Peak | 60,000 skewed 8 KiB writes/s and as many reads on one pair, at twice that rate for a tenth of each second |
| Target load | 400,000 such requests/s with three reads per write, 60% of them in one pool, at 1.5 times that rate for a tenth of each second |
| Survivor | A controller that serves both pools after its partner's death |
| Roofline | The capacity of a program that does only a survivor's unavoidable work |

Both controllers, the three shelves and the load generator shared one 32-vCPU EPYC VM, over loopback TCP. Each controller
had 2 GiB of pools. **Journals and disks were on tmpfs**, so a sync cost no device time. Busy
[threads](../docs/architecture.md#threads) poll, and the CPU figures include that.

Release 6cec25df and commit 74e3d3b5 ran alternately under one load generator, three runs each, with incompressible data. **A load lasted only 5 s**, and its figures include its start.
Each release used its defaults, so only 74e3d3b5 had local logs and compression. The targets are for a roofline of 850,000 requests/s, so each run **scaled the target load and the peak by its own roofline**:
by 0.64 to 0.69. The targets' rates below are scaled by 0.67. The roofline's own p99 exceeded 1 ms, so twice that replaces the target load's 2 ms.

## Peak load on full pools

Each cell lists runs 1, 2 and 3. No request failed or read wrong data.

| Figure | 6cec25df | 74e3d3b5 | Target (unscaled) | Result |
|---|---|---|---|---|
| Roofline, thousand requests/s | 544; 551; 583 | 570; 572; 559 | | |
| Target load offered, thousand requests/s | 256; 259; 274 | 268; 269; 263 | (400) | |
| The roofline's p99 under it, ms | 1.6; 1.2; 1.3 | 1.5; 1.5; 1.5 | | |
| Target load, healthy: thousand carried | 239; 246; 258 | 270; 271; 265 | All | Met |
| Write p50, ms | 26; 32; 33 | 0.57; 0.64; 0.66 | | |
| Write p99, ms | 1,426; 1,099; 1,502 | 13; 11; 10 | 3 (2) | Missed |
| Read p99, ms | 1,401; 1,070; 1,476 | 19; 14; 9.1 | 3 (2) | Missed |
| p99.9, ms | 1,468; 1,409; 1,627 | 41; 32; 17 | 10 | Missed |
| Target load, survivor: thousand carried | 252; 257; 270 | 269; 270; 264 | All | Met |
| Write p50, ms | 8.5; 8.2; 9.3 | 1.5; 1.5; 2.3 | | |
| Write p99, ms | 608; 692; 910 | 35; 29; 33 | 3 (2) | Missed |
| Read p99, ms | 604; 696; 914 | 15; 29; 36 | 3 (2) | Missed |
| p99.9, ms | 650; 751; 960 | 63; 68; 76 | 10 | Missed |
| A survivor's capacity, thousand requests/s | 298; 302; 300 | 405; 407; 385 | | |
| As a share of that run's roofline, % | 55; 55; 52 | 71; 71; 69 | 75 | Missed |
| The servers' CPU per request, µs | 60; 58; 59 | 55; 55; 57 | | |
| Pause at a kill under the target load: worst of four, ms | 140; 182; 282 | 127; 227; 101 | 50 | Missed |
| Their median, ms | 136; 149; 196 | 78; 86; 84 | | |
| The longest pause with the rejoins and givebacks, ms | 226; 287; 313 | 139; 227; 107 | | |
| Peak, thousand writes/s | 39; 39; 42 | 41; 41; 40 | (60) | |
| Healthy: write p99, ms | 2.0; 5.1; 19 | 4.6; 4.1; 3.9 | 2 | Missed |
| Survivor: write p50, ms | 0.26; 0.23; 0.25 | 0.29; 0.30; 0.30 | | **Worse** |
| Survivor: write p99, ms | 5.2; 6.7; 2.0 | 6.0; 8.9; 2.0 | 2 | Missed, and **worse** |
| One volume, 8 KiB: thousand reads/s | 178; 147; 166 | 650; 603; 613 | 540 (800) | Met as scaled |
| Thousand writes/s | 78; 73; 71 | 118; 114; 116 | 134 (200) | Missed |
| Through the NBD gateway, thousand requests/s | 103; 101; 105 | 239; 237; 240 | 134 (200) | Met |
| Imaging streams into one pool, MiB/s | 623; 609; 608 | 1,086; 1,257; 1,184 | 1,370 (2,048) | Missed |
| A snapshot scan beside a database, GB/s | 0.79; 0.78; 0.95 | 0.68; 1.22; 1.08 | 2 (3) | Missed |
| The database's read p99 beside it, ms | 2.5; 0.9; 3.8 | 1.6; 1.7; 1.1 | | |
| As a multiple of that alone | 2.7; 0.8; 4.3 | 3.4; 4.4; 2.6 | 2 | Missed |
| 8 KiB at depth 1: write p50, µs | 154; 90; 99 | 72; 74; 87 | At most 10% worse | Met |
| Read p50, µs | 158; 108; 124 | 63; 68; 82 | The same | Met |
| The shelves' cores meanwhile | 1.0; 1.6; 1.5 | 2.9; 2.8; 2.8 | | **Worse** |
| Idle servers: % of one core | 7.8; 8.2; 8.4 | 8.4; 7.6; 9.0 | At most 10% worse | Met |
| Random 8 KiB reads with the shelves on the VM's disk, thousand/s | | 78; 79; 85 | | |
| As a share of fio, % | | 55; 52; 57 | 50 | Met |

| Cores used by 74e3d3b5 | Controllers | Shelves | Load generator |
|---|---|---|---|
| Target load, healthy | 9.5 to 10.4, + 7.2 | 5.6 to 6.0 | 5.9 |
| A survivor at capacity | 14.4 | 7.6 to 7.8 | 4.7 |
| One volume's reads | 12.6 + 1.0 | 5.7 | 7.0 |
| One volume's writes | 7.7 to 8.2, + 2.3 | 2.7 | 2.7 to 3.0 |

### Bottlenecks

| Miss | Bottleneck |
|---|---|
| The capacity | A request costs the servers 55 µs, against the roofline's 37 to 39. No thread is over 80% busy, but the pair and the generator use 27 of the 32 vCPUs, and threads wait for each other's. |
| The target load's latency | A burst offers 395,000 to 404,000 requests/s, which is a survivor's whole capacity. |
| One volume's writes | The loops of both controllers are 97 to 99% busy, at 8.5 µs per 8 KiB with polling. |
| Streams | The partner's loop and both mirror threads are 94 to 99% busy. |
| Streams on one disk | Two logs and the stripes write 3.5 bytes per host byte, which allows 43% of fio after parity. |
| The scan | Not isolated. An earlier build of this release scanned 2.4 to 2.6 GB/s. |
| The latency at the peak, and the pauses | Not isolated |

[6204](6204-where-the-time-goes-at-74e3d3b5.md) has the CPU of each thread and the next steps.

### Rebuild and scrub

    bench/rebuild.py auto --stored-gib 1

These followed each run of 74e3d3b5, with the shelves on the VM's disk and a database of 20,000 requests/s.

| Job | Seconds | The database's read p99, ms | Its write p99, ms | Within twice its own |
|---|---|---|---|---|
| None | | 0.8; 1.1; 0.8 | 1.8; 2.3; 1.6 | |
| Scrub | 10; 22; 16 | 0.9; 0.9; 0.9 | 1.8; 2.0; 1.8 | Met |
| Rebuild of one disk | 10.8; 3.8; 3.6 | 2.6; 53; 14 | 4.3; 61; 17 | **Missed** |
| The same without hosts | 2.0; 2.1; 2.0 | | | |

### Rows of earlier commits

These are from earlier builds of this release, on the same kind of machine, with loads of 3 or 4 s.

| Figure | 6cec25df | This release | Target | Result |
|---|---|---|---|---|
| A survivor's capacity over NVMe/TCP without TLS, as a share of the native one, % | 88; 114; 95 | 91, in one run | 80 | Met |
| Capacity on 4 CPUs, thousand writes/s | 32.4; 32.9; 34.6 | 31.0; 30.7; 34.4 | At most 10% worse | Met |
| Bytes sent per written byte with the shelves' logs, one run: controllers + shelves | 5.5 + 0.2 | 4.1 + 1.3 | | |
| A survivor's capacity with one read per write and the production map cache, thousand writes/s | | 121, in one run | 120 | Met |
| A scan through a kill, one run: GB/s; the database's read p99 as a multiple; its longest pause | | 1.85; 2.8; 13 ms | 1.95 as scaled; 2 | Missed |
| Streams with the shelves and both local logs on the VM's disk, one run | | 605 MiB/s, 20% of fio after parity | 50% | Missed |
| `bench/full_pool.py`: thousand writes/s at 99% full with a shelf down | | 32; 32; 35 | | |
| As a share of that with the shelf | | 0.77; 0.81; 0.86 | 0.6 | Met |
| As a share of a healthy, 33% full pool's | | 0.23; 0.23; 0.23 | | |
| `bench/many_hosts.py`, one run on 32 CPUs: thousand writes/s of 20; 500; 2,400 hosts | | 78; 94; 80 | 80% of the first | Met |
| Seconds until the last of them is served after a stall of 3 s | | 0.04; 0.35; 1.3 | 2.0; 2.1; 2.5 | Met; a build before it took 4.4 with 2,400 |
| The same on 6 CPUs: thousand writes/s | | 65; 57; 54 | 80% of the first | Met |
| Seconds until the last host is served | | 0.07; 11.8; 4.5 | 2.0; 2.1; 2.7 | **Missed** |

## Other measurements

The sections from here on are from b565d36 or builds near it, and were not measured again. The NBD section is newer.

### Encryption

AES-256-XTS takes about 0.7 µs per 4 KiB block in a microbenchmark.

## A database beside its neighbours

    bench/neighbours.py fast-disks --duration 2
    bench/neighbours.py slow-disks

[benchmarks.md](../docs/benchmarks.md#benchneighbourspy) defines the loads. The pair had `journal.sync`, TLS and encryption, with journals and disks on tmpfs and polling event loops.
CPU use was not recorded. The rows with 32 CPUs had an otherwise idle AMD EPYC VM. The others had half of a second one, whose other half ran another benchmark.
A p99 is the higher of the reads' and the writes', and so is a ratio. The target is a ratio of at most 2. No run had an error or a takeover.

| Neighbour | CPUs | p99 alone, ms | p99 beside it, ms | Ratio | Result |
|---|---|---|---|---|---|
| `large-reads` | 32 | 0.9; 1.1; 0.8 | 1.4; 1.0; 1.1 | 1.60; 0.99; 1.42 | Met |
| `small-reads` | 32 | 1.3; 0.8; 0.9 | 1.4; 1.1; 1.0 | 1.22; 1.33; 1.20 | Met |
| `large-writes` | 32 | 1.0; 0.8; 0.7 | 1.4; 1.4; 1.4 | 1.40; 1.92; 2.04 | Missed in one run |
| `small-writes` | 32 | 0.9; 1.0; 0.8 | 2.0; 1.6; 1.7 | 2.87; 1.82; 2.36 | Missed in two runs |
| `zeroing` | 32 | 0.8; 0.7; 0.9 | 0.9; 0.8; 1.2 | 1.20; 1.15; 1.64 | Met |
| `block-status` | 32 | 0.8; 0.8; 0.8 | 0.8; 0.8; 0.6 | 1.02; 1.01; 0.81 | Met |
| `empty-block-status` | 16 | 1.1; 1.2; 1.1 | 0.9; 1.0; 1.4 | 0.83; 0.96; 1.26 | Met |
| `nvme-trims` | 16 | 1.3; 1.5; 1.2 | 1.7; 1.6; 1.0 | 1.32; 1.05; 0.80 | Met |
| `clones` | 16 | 1.2; 2.3; 1.3 | 4.5; 3.4; 2.0 | 3.97; 1.90; 1.50 | Missed in one run |
| `versions` | 16 | 1.9; 1.2 | 3.9; 1.1 | 2.08; 0.94 | Missed in one run |
| `limited-writes` | 16 | 1.2; 1.0; 1.2 | 1.8; 1.2; 2.2 | 1.57; 1.37; 1.97 | Met |
| `limited-nvme-reads` | 16 | 4.3; 1.7 | 1.4; 1.2 | 0.44; 0.94 | Met |
| `killed-writers` | 16 | 3.0; 1.5 | 3.1; 1.7 | 1.26; 1.12 | Met |
| `stopped-reader` | 16 | 1.2; 1.1; 1.1 | 1.0; 1.0; 1.1 | 1.07; 0.91; 1.08 | Met |
| `full-pool` | 16 | 1.6; 1.4; 1.5 | 1.2; 2.0; 1.0 | 0.78; 1.56; 0.72 | Met |
| `refused-reservations` | 16 | 1.4; 1.0; 1.3 | 1.3; 1.1; 1.1 | 1.18; 1.11; 0.93 | Met |
| `moves` | 16 | 1.5; 1.2; 1.1 | 2.7; 2.0; 1.9 | 1.81; 1.67; 1.92 | Met |
| `snapshots` | 16 | 1.7; 1.2; 1.3 | 1.4; 1.5; 2.0 | 1.17; 1.29; 1.51 | Met |
| `status` | 16 | 1.3; 1.4; 1.4 | 1.5; 1.8; 2.6 | 1.16; 1.35; 1.88 | Met |
| `scrapes` | 16 | 1.3; 1.3; 1.2 | 1.1; 1.1; 0.9 | 1.04; 0.85; 0.78 | Met |
| `sessions` | 16 | 4.1; 1.1 | 2.5; 1.1 | 0.60; 1.02 | Met |
| `connections` | 16 | 3.6; 1.8; 1.3 | 3.1; 1.8; 2.4 | 1.13; 0.96; 1.91 | Met |
| `listings` | 16 | 2.4; 1.8; 1.4 | 5.1; 3.6; 3.1 | 2.20; 2.12; 2.42 | Missed |

The `small-writes` neighbour gets 140,000 to 170,000 writes/s. The [latency window](../docs/scheduling.md#windows) follows its mean latency and not the tail, which is the probable cause of that miss.
While a VM's host is busy, the p99 alone reaches 13 ms and the ratios are random. [1001](1001-neighbours-on-quiet-machines.md) has those runs.

With every shelf throttled to 3 MiB/s, a pool drains at most 3 MiB/s, so an equal share is at most 1.5 MiB/s. These runs took 40 s each, on a VM with a load average near 60.

| Neighbour | The database's writes, MiB/s | Its longest request, s |
|---|---|---|
| `slow-large-writes` | 2.25; 2.20; 2.29 | 0.26; 0.27; 0.27 |
| `slow-small-writes` | 1.18; 1.11; 1.09 | 0.16; 0.17; 0.20 |
| `slow-snapshots` | 2.19; 2.19; 2.24 | 0.62; 0.64; 0.64 |

Under random 4 KiB writes, the whole pool took only about 1.8 MiB/s in a separate run.

## Many snapshots

    bench/snapshot_move.py /dev/shm/move --snapshots 0 5000
    bench/scale.py --snapshot-hours 840

Both ran on the 16 CPUs of the previous section, in tmpfs. The first uses a 1 GiB volume whose snapshots each differ in four blocks of its first MiB, and
reads and writes that MiB after three moves. Its columns ran one after the other. The target is a ratio of at most 1.5.

| Figure | No snapshots | 5,000 snapshots | Ratio of the medians | Result |
|---|---|---|---|---|
| Thousand reads/s | 245; 377; 283 | 255; 264; 179 | 1.1 | Met |
| Thousand writes/s | 229; 219; 266 | 119; 119; 95 | 1.9 | Missed |
| A [move](../docs/moving-volumes.md#effect-on-hosts), s | 4.8; 1.8; 4.3 | 6.1; 7.0; 7.5 | 1.6 | Missed |
| Its cutover, ms | 3.4; 4.6; 2.6 | 12.7; 10.2; 13.8 | | |

| One pool with 189,000 snapshots of 225 volumes | Milliseconds |
|---|---|
| Create a group snapshot of all volumes | 578; 491; 496 |
| Delete one | 35; 35; 35 |
| List all snapshots | 6,947; 7,144; 6,985 |
| Longest pause of 4,500 writes/s during these commands | 11 |
| Pause at a kill | 31; 20; 16 |
| Pause at a giveback | 35; 24; 29 |
| Longest iteration of a loop or worker | 47 |

## Detection

These come from [`bench/detection.py`](../docs/benchmarks.md#benchdetectionpy), with journals and disks in `/dev/shm` and polling
event loops, on a 32-vCPU VM that also ran builds. Each row is nine or ten trials. For an idle pool, it is the time until the takeover or the loss of the mirror.

| Pause on a quiet network, ms | Median | Worst | Target |
|---|---|---|---|
| Controller hung | 168 | 177 | 200 |
| Whole node silent | 231 | 243 | 300 |
| Pair link cut | 228 | 233 | 300 |
| Whole node silent, idle pool | 234 | 280 | 300 |
| Pair link cut, idle pool | 211 | 261 | 300 |

| Soak | Episodes | Takeovers | Stale mirrors by timeout | Mirrors bypassed as slow | Longest pause |
|---|---|---|---|---|---|
| Congestion, 30 minutes | 47 | 0 | 0 | 14 | 26.2 s |
| Oversubscription of 2 CPUs, 30 minutes | 41 | 0 | 0 | 0 | 15.8 s |

The soaks ran at a load average of 40 to 200. These are crashes, hangs and silent nodes 8 s into the heaviest
disturbance. The pause is the longest of the trial, so it includes what the disturbance alone causes.

| Disturbance | Trials | Detection | Takeover | Pause |
|---|---|---|---|---|
| Oversubscription | 10 | At most 0.22 s | 0.05 to 0.9 s | 2.1 to 32.9 s |
| Congestion | 12 | At most 2.8 s | 1.0 to 2.1 s | 5.9 to 13.7 s |
| Congestion and a cut pair link | 10 | 2.8 s | 3.9 to 22.4 s | 14.1 to 31.0 s |

**Disturbances that heavy can break the 15 s bound**, with or without a failure. Under oversubscription, 64 processes spin on each CPU. Under congestion, each TCP connection gets 100 to 400 KiB/s, with a round
trip of up to 400 ms, while the hosts offer 4 MiB/s and keep 2 MiB in flight. A takeover with a stale mirror reads about 1 MiB through one connection.

## Pauses by host interface

    bench/stock_pause.py --protocol nbd|nvme|iscsi [--service] [--portal-takeover] [--events long-repair] [--postgres]

The longest write latency in ms in a Linux 6.1 guest with the initiators' default timeouts. *Gateway* is `attach --device`.
NVMe and iSCSI ran with [`pairstore connect`, with a portal takeover, or with neither](../docs/stock-hosts.md).

| Event | Pause | Gateway | NVMe, neither | NVMe, `connect` | NVMe, portal | iSCSI, neither | iSCSI, `connect` | iSCSI, portal |
|---|---|---|---|---|---|---|---|---|
| No fault | Median | 28 | 10 | 12 | 6 | 30 | 10 | 8 |
| | Worst | 50 | 11 | 18 | 9 | 59 | 21 | 14 |
| Crash | Median | 147 | 31 | 23 | 18 | 104 | 123 | 104 |
| | Worst | 362 | 59 | 47 | 28 | 147 | 150 | 128 |
| Planned takeover | Median | 32 | 15 | 16 | 14 | 88 | 75 | 73 |
| | Worst | 62 | 22 | 25 | 15 | 200 | 205 | 124 |
| Giveback | Median | 32 | 17 | 21 | 18 | 109 | 87 | 63 |
| | Worst | 58 | 59 | 47 | 60 | 165 | 172 | 174 |
| Silent machine | Median | 245 | 12,811 | 250 | 238 | 10,315 | 317 | 318 |
| | Worst | 261 | 13,410 | 264 | 245 | 10,500 | 544 | 565 |
| Rolling restart | Median | 39 | 23 | 37 | 26 | 122 | 84 | 75 |
| | Worst | 39 | 38 | 163 | 189 | 141 | 222 | 103 |
| Long repair | Median | 46 | 62 | 113 | 41 | 184 | 70 | 75 |
| | Worst | 389 | 72 | 175 | 86 | 597 | 82 | 528 |

| Target, for the worst trial | NVMe | iSCSI |
|---|---|---|
| Silent machine: 1 s | Met with either mechanism | Met with either mechanism |
| Crash, planned takeover, giveback: 100 ms | Met. Missed in 5 of the 27 rolling restarts and long repairs. | Missed |

- **The guest was emulated**, on 2 vCPUs with QEMU's user-mode network. A native client outside it paused for 5 to 60 ms at a crash, takeover or giveback.
- **iSCSI's pause is in the guest's kernel**, which blocks the session, fails the path and activates the other one, with a timer or work queue
  between the steps. In a traced crash of 79 ms, the new owner answered each command within 2 ms.
- A cell has three trials on each of two setups: a 32-vCPU VM that ran all seven columns at once, and four 8-vCPU VMs that ran one each
  beside five or six waiting long repairs. The long repair, and the rolling restart of the first and fifth column, have three in all. The long repair of NVMe
  without `connect` ran on a 32-vCPU machine at a load average near 50. Event loops polled, and files were on tmpfs. The VMs were 30 to 60% busy.
- PostgreSQL had no error and lost no commit through a crash, a silent machine, a long repair, a giveback and a rolling restart, over the
  gateway, and over NVMe and iSCSI with either mechanism.

[benchmarks.md](../docs/benchmarks.md#benchstock_pausepy) has the method, and [1040](1040-pauses-of-stock-hosts.md) each trial.

## iSCSI

    bench/iscsi_speed.py --initiator libiscsi --depth 32
    bench/iscsi_speed.py --initiator batching --depth 128
    bench/iscsi_speed.py --request-kib 256 --depth 8

Thousand skewed requests/s on one LUN, beside Debian's tgt. Every read is verified. The batching initiator sends
all queued commands with one system call. Both targets used tmpfs and loopback, without digests, on 32-vCPU VMs that ran nothing else.
The pair mirrored and polled, without `journal.sync`.

**One run** of 3 s each:

| Initiator, depth and size | Sessions | Writes | tgt's writes | Reads | tgt's reads |
|---|---|---|---|---|---|
| libiscsi, 32, 4 KiB | 1 | 53 | 21 | 74 | 23 |
| | 4 | 119 | | 178 | |
| Batching, 128, 4 KiB | 1 | 127 | 24 | 201 | 25 |
| | 4 | 159 | | 289 | |
| libiscsi, 8, 256 KiB | 1 | 3.5 | 3.0 | 7.8 | 3.3 |
| libiscsi, 8, 1 MiB | 1 | 1.4 | 0.9 | 1.8 | 1.0 |

Three alternating runs of 2 s with one session, on a VM whose **host was contended**. The pair used 1.3 to 4.7 cores, and tgt 0.9 to 1.4.

| Initiator, depth and size | Writes | tgt's writes | Reads | tgt's reads |
|---|---|---|---|---|
| libiscsi, 32, 4 KiB | 7.1; 7.4; 7.6 | 6.7; 6.8; 6.0 | 7.1; 6.6; 5.8 | 6.6; 6.9; 6.2 |
| Batching, 128, 4 KiB | 24; 22; 23 | 8.5; 7.2; 7.7 | 26; 26; 24 | 7.0; 7.2; 7.1 |
| libiscsi, 8, 256 KiB | 1.1; 1.0; 0.9 | 2.3; 2.1; 2.2 | 1.2; 1.1; 1.3 | 1.6; 1.4; 1.5 |

The target of five times tgt on one session is met only by the batching initiator on the first VM. There, libiscsi saturates its own core.

## NBD

    bench/run.py nbd-loads --directory /dev/shm

[The main table](#peak-load-on-full-pools) has the gateway's rate. On a busy machine, with fio's four jobs at depth 32 on one volume, the gateway's busiest thread
[uses 1.7 to 3.5 µs](4402-gateway-sessions-and-threads.md) for each 4 KiB request. One connection has one thread, which needs 7 to 9 µs.

## Replication

    bench/replication.py /dev/shm/replication first-copy lag --trials 1 --duration 7

Both sites and the load shared one quiet VM of 32 cores, with polling threads, TLS on every link, and journals and preallocated disks on tmpfs. A local proxy added the round trip. **No figure is from two machines.**

| Measure | Result | Target | Verdict |
|---|---|---|---|
| First copy of 2 GiB, MB/s | 292; 509; 489 | 1,000 | Missed |
| The same over an 80 ms round trip, MB/s | 265; 262 | | |
| Longest lag at 30,000 skewed 4 KiB writes/s over 80 ms, with an update every 2 s, s | 4.1 | 10 | Met in one run |
| That writer's p99 without replication and with it, ms | 0.43 and 0.59 | 1.5 times | Met in one run: 1.38 |
| Its median, ms | 0.116 and 0.135 | | |

The last three rows are **one run of 7 s**, with the load generator as the writer. The copier needs 1.7 s of CPU for each GiB of a first copy.
[6604](6604-copier-threads-and-paced-updates.md) has the other builds' figures.

## Schedules and backups

    bench/schedule_scale.py /dev/shm/schedules

One pair had 20,000 volumes in 2,000 schedules, on tmpfs and a busy VM. The interval was 60 s instead of an hour.
A period's snapshots were taken and pruned in 1.1 and 1.3 s, and in 1.3 s after a controller was killed. A writer's longest pause was 26 ms.

On that VM, the [backup script](../docs/backup.md) copies a full 256 MiB volume in 0.52 to 0.62 s. After 4,992 scattered writes of 8 KiB, 15% of the volume, an incremental backup takes 0.57 s, so it is no faster at that density.

    bench/snapshot_comparison.py /dev/shm/comparison

On a busy VM, `attach --since` listed the changes of a 128 GiB volume with a cached block map in 12, 14 and 84 ms, for 128, 1,024 and 65,536 scattered blocks. That is one run.

## Not measured on this version

`bench/reproduce.sh` also measures 4 KiB and sequential loads on nearly empty pools, their pause at each event, and CPU per write.
[1033](1033-figures-of-earlier-versions.md) has an earlier version's figures and missed targets, and its comparison with Ceph.

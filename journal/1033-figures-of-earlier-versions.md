# Figures of earlier versions

The manual had these before [1034](1034-the-deployed-table.md). They do not describe the current code.

The first tables are from the VMs of [0790](0790-deployed-figures-on-five-hosts.md), with 3 or 4 GiB of pools per controller, eight generator threads,
and loads of 8 or 10 s unless a row says otherwise. "This version" is 0fdefaa or dcc8d3b.

## Peak load on full pools

Each cell lists runs 1, 2 and 3. The pair is deployed unless the row says otherwise. A *survivor* serves both pools after its partner's death.

| Figure | VM | f8caeae | This version | Target | Result |
|---|---|---|---|---|---|
| Peak for 60 s: thousand writes/s | A | 33.0; 34.9; 30.2 | 60.0; 60.0; 55.2 | 60 | Missed in one run |
| Write p99, ms | A | 47,245; 44,829; 46,439 | 129; 83; 16,576 | 3 | Missed |
| Read p99, ms | A | 47,245; 44,829; 46,171 | 120; 76; 16,576 | 3 | Missed |
| A survivor at peak for 60 s: thousand writes/s | A | 33.4; 34.4; 34.3 | 60.0; 60.0; 60.0 | 60 | Met |
| Write p99, ms | A | 45,634; 46,171; 47,513 | 74; 124; 65 | 3 | Missed |
| Read p99, ms | A | 45,634; 46,171; 47,513 | 72; 121; 62 | 3 | Missed |
| A survivor's capacity, as a multiple of the peak | A | 0.63; 0.60; 0.55 | 1.03; 1.11; 0.96 | 2 | Missed |
| Sync and TLS off, peak: write p99, ms | A | 1,527; 89; 218 | 103; 46; 151 | 1 | Missed |
| The same on a survivor | A | 1,644; 919; 1,116 | 1,166; 140; 119 | 3 | Missed |
| Four pools per controller, peak: write p99, ms | B | 151; 68; 59 | 53; 51; 135 | 3 | Missed |
| The same on a survivor | B | 47; 33; 30 | 29; 28; 44 | 3 | Missed |
| Map cache at its production ratio, peak: write p99, ms | C | | 89; 103; 112 | 3 | Missed |
| Pause at a kill at peak: worst of 34 per run (f8caeae: of 2), ms | C | 547; 449; 612 | 224; 97; 118 | 50 | Missed |
| The median of those kills, ms | C | 466; 425; 610 | 47; 48; 41 | | |
| Worst of four kills beside imaging streams, ms | C | | 325; 314; 273 | 50 | Missed |
| Shelves on a disk, half the peak: write p99, ms | B | 260; 166; 763 | 46; 36; 52 | 15, or 1.5 times fio's | Missed |
| The same on a survivor | B | 136; 80; 133 | 28; 22; 44 | The same | Missed |
| NVMe/TCP hosts: a survivor's share of the healthy rate, % | B | 105; 98; 107 | 100; 101; 99 | 90 | Met |
| The same on a disk | B | 61; 99; 165 | 151; 153; 96 | | |
| NBD hosts on a disk: the same share, % | B | 104; 91; 107 | 103; 104; 102 | 90 on tmpfs | Not measured on tmpfs |
| PostgreSQL on a disk: the same share, % | B | 115; 126; 126 | 126; 121; 99 | | |
| 8 KiB at depth 1: write p50, µs | C | 383; 449; 277 | 272; 328; 83 | At most 10% worse | Met |
| 8 KiB at depth 1: read p50, µs | C | 573; 647; 385 | 432; 533; 115 | At most 10% worse | Met |
| Idle servers, with a manager and etcd: % of one core | C | 14; 12; 15 | 20; 18; 21 | At most 10% worse | Missed |
| Capacity on 4 CPUs, with 512 MiB pools: thousand writes/s | C | 16.3; 17.5; 15.6 | 25.0; 21.8; 27.1 | At most 10% worse | Met |

| Cores used on VM C | Controllers | Shelves | Load generator | Total |
|---|---|---|---|---|
| Peak | 5.4 each | 5.2 | 5.4 | 21.4 |
| A survivor at peak | 9.4 | 6.3 | 5.9 | 21.6 |

[journal/0790](0790-deployed-figures-on-five-hosts.md) has each VM's commit and its other figures.

### A faster host

One VM of the same size ran about twice as fast as the others. These are single runs of 6 to 10 s, without f8caeae beside them.

| Figure | Value | Target |
|---|---|---|
| Peak: write and read p99 | 1.3 and 1.2 ms | 3 ms |
| The same on a survivor | At most 1.3 and 0.9 ms | 3 ms |
| A survivor's capacity | 3.4 times the peak | 2 times |
| Pause at a kill beside imaging streams | 15 ms | 50 ms |
| Shelves on a disk, half the peak: write and read p99 | 4.8 and 1.2 ms | 15 ms |

## Lighter loads on nearly empty pools

The figures of this section are from **an earlier version, without `journal.sync` or TLS**, on volumes of 256 MiB. Journals and shelves
shared one ext4 virtio disk, on VMs of the same type. Event loops polled. They do not predict a deployed pair at peak.

### Pauses by event

The pause is the longest latency of any request in a trial of 1 s, at 60,000 writes/s and 20,000 reads/s of 4 KiB. A row
has three series of seven trials. Each cell has the middle one of their medians and the worst trial, in ms.
The target applies to the worst.

| Event | `pair0-a`'s volumes | The survivor's own | Target | Result |
|---|---|---|---|---|
| Controller killed, journal about 6% full | 13, 63 | 6, 32 | 50 | Missed in one series |
| Killed, journal 90% full (pause of reads) | 18, 38 | 7, 29 | 50 | Met |
| Killed, with 8 GiB in the block map | 17, 49 | 8, 22 | 50 | Met |
| Killed, with 500 hosts resending | 21, 84 | 9, 81 | 250 | Met |
| Planned takeover | 8, 11 | 3, 9 | 25 | Met |
| Giveback | 7, 13 | 4, 7 | 25 | Met |
| Shelf killed | 5, 22 | 5, 26 | 50 | Met |
| Shelf frozen | 23, 27 | 25, 28 | 50 | Met |

The worst kills of the other two series took 21 and 23 ms. In the run with 63 ms, the VM waited 3 to 11
times as long for its host's CPUs. On a VM that also ran builds and had less than half the disk bandwidth,
two trials each took up to 56 ms for a kill, 41 ms for a planned takeover and 66 ms for a frozen shelf.
Other pages have [the time to open larger block maps](../docs/store.md#scale) and
pauses between machines.

![Host latency through a takeover](1033-takeover.svg)

This trial is from the busy VM. The takeover itself took 6.4 ms: 0.5 to detect, 2.7 to fence, 1.2 to write
the mailbox record, 1.8 to open the store, none to replay and 0.2 to resume. Latency stays higher
afterwards, because every write then waits for the disk log.

### Beside the baseline and Ceph

The [baseline](0003-baseline.md), commit `2cdbc61`, ran alternately with pairstore, three trials of 3 s each. Ceph RBD 16.2.15
ran on the same VM and disk, with three OSDs, two copies, a 2 GiB image and no encryption. Its load was three runs of 8 s with 128
requests in flight, against 512 for pairstore, and the VM's host was busier during its runs. Ceph syncs before it acknowledges, so the
survivor, which waits for the disk log, is the closer comparison. Cells have the median and the range.

| | Baseline | Ceph | pairstore |
|---|---|---|---|
| 4 KiB random writes/s (target: 10 times Ceph's; met) | 88,000 (86,000 to 90,000) | 12,600 (11,600 to 13,200) | 267,000 (266,000 to 271,000) |
| A survivor's writes/s | 43,000 (42,000 to 44,000) | | 169,000 (143,000 to 170,000) |
| Server CPU per million writes | 69 s | 1,090 s | 18 s |
| Pause at a kill | 188 ms (154 to 207) | 1,365 ms in one run, at 3,000 writes/s | 11 ms (8 to 16) |

### Other targets

`bench/reproduce.sh` measures these in its steps `speeds`, `imaging` and `sustained`.

| Load | Target | This version | The earlier version |
|---|---|---|---|
| 4 KiB write at depth 1, p50 | 1.5 times `mirror_roofline` | Not measured | Met |
| 4 KiB random writes/s | 200,000 | Not measured | Met for 6 s; missed over two minutes on half-full pools |
| A survivor's 4 KiB writes/s | 120,000 | Not measured | Met for 6 s |
| 4 KiB writes/s through NBD | `nbdkit memory` | Not measured | Met with two volumes; missed with one |
| Server CPU per million writes | 15 s | Not measured | Missed |
| A database's p99 beside imaging streams | Twice its p99 alone | Not measured | Missed |
| 1 MiB sequential writes | 70% of the disk after parity | Not measured | Missed |

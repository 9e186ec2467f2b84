# The cost of writing stripes

## Problem

Checkpoints share an event loop with host writes. The target was 1 GB/s per loop, in slices of about
50 µs.

## Design

Blocks are copied once into a stripe buffer, where they are checksummed and encoded while cached. The
socket then takes each 204 KiB column directly. Sending the caller's blocks without that copy would
mean one disk write per column and append call, of 64 KiB at most; it was not built.

## Measurements

`build/stripes_benchmark /dev/shm/NEW 17000`: 4+2, 2 GiB of random blocks gathered from 256 MiB, three
shelves on loopback TCP, disks on tmpfs, AMD EPYC. Three runs on a shared machine with a load average
of 40 on 32 cores. Rates count data without parity, and CPU is that of the pool's loop.

| Phase | GB/s | CPU s per GB |
|---|---|---|
| First write | 0.84, 0.55, 1.06 | 1.09, 1.03, 0.94 |
| Overwrite | 0.83, 0.66, 0.92 | 1.05, 1.10, 0.89 |
| Random 8 KiB reads, 128 at a time | 2.05, 1.16, 0.76 | 0.47, 0.59, 0.56 |
| The same with a frozen shelf | 0.97, 0.92, 0.51 | 0.99, 1.01, 0.78 |
| Unpaced rebuild of a shelf | 0.58, 0.52, 0.42 | 1.58, 1.60, 0.93 |

Both targets are missed under that load: one core writes about 1 GB/s at best, and an append of 64
blocks takes 90 µs. A profile of the writing loop shows 71% in the kernel (TCP, and waking the shelves),
17% in the copy and 8% in parity and checksums.

## What did not help

| Change | Median append before, after (µs) | CPU s per GB before, after |
|---|---|---|
| Checksum the source first, then copy | 80, 85 and 79, 88 | 1.03, 1.10 and 1.21, 1.14 |
| That, and prefetch the next block | 85, 70 and 78, 69 | 1.05, 1.13 and 1.04, 1.21 |

Neither lowered the total, so both were dropped. The remaining headroom is in the transport.

The rebuild has one stripe in flight, so on a network with millisecond round trips it will be bound by
latency: a step needs three round trips for 816 KiB.

## The in-place baseline

`pairstore bench --size 512M` for 10 s with the in-place store, one run each on the same loaded
machine: 52,000 to 55,000 random 4 KiB writes/s per pool with journals and disks on tmpfs, and 16,000
with both on the shared virtio disk.

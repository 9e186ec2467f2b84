# Log-structured or in-place

## Problem

In-place checkpoints are bound by random disk writes. A log writes sequentially, but pays for garbage
collection, most of all in a full pool.

## Measurements

`store_drain --capacity 1G --fill 80 --skewed [--in-place]` in commit 07fc56e, which holds both stores:
ext4, three shelves on loopback, measured after four overwrites. Three alternating runs, at a load
average of 40 to 70.

| Store | Blocks/s | Write amplification | CPU µs per block |
|---|---|---|---|
| Log-structured, 4+2 | 32,300, 49,600, 45,200 | 2.65 | 12 to 15 |
| In-place, two copies | 28,300, 30,300, 39,900 | 2.01 | 7 to 8 |

A whole pair with fresh 4 GiB pools, on a quiet machine, in three runs of 6 s:

| Store | Writes/s at saturation | CPU s per million | Writes/s on a survivor |
|---|---|---|---|
| Log-structured, with encryption | 167,000 to 180,000 | 24 to 25 | 74,000 to 78,000 |
| In-place | 54,000 to 59,000 | 162 to 166 | 27,000 to 36,000 |

## Choice

The log. Its lead is small at 80% full, where it takes twice the CPU on the pool's thread, but it also
has checksums, snapshots and protection against two disk failures. The in-place store is removed.

## Garbage collection

- The first version only tied with the in-place store at 80% full: 31,000 to 43,000 against 33,000 to
  40,000, on local files. Each stripe header gave the next one's offset, so collection took a round
  trip per stripe, about 100 of a checkpoint's 140 ms. Aligned stripes and 16 concurrent moves raised
  one run from 32,000 to 57,000.
- Weighting victims by the square root of their age changed write amplification from 2.66 to 2.64 on
  skewed traffic, and not at all on uniform traffic. Choosing the emptiest segment stayed.
- Not tried: reading across small gaps of dead blocks. At 80% full, collection issues 0.35 to 0.42
  reads per host write.
- A cluster file with 512 MiB of capacity on 496 MiB of data columns acknowledged writes until no
  checkpoint fitted, and the pool then moved between the controllers forever. Validation now refuses
  disks that are too small for the capacity.

# A reserve for parity with a shelf down

## Problem

[0200](0200-parity-with-a-shelf-down.md) let a pool over 80% full write without parity while a shelf was down.
One more failure then lost acknowledged writes.

## Decision

A segment with one parity column left has 2c - 1 data columns instead of 2c, where c is the number of columns per
shelf. Disks are larger by that ratio, so the narrow pool has the same 11/8 of its capacity that garbage collection
needs at full width. Such a pool never plans a full-width segment while a shelf is down.

| Stripe | Disks per capacity, before | Now |
|---|---|---|
| 2+1 | 2.06 | 4.13 |
| 4+2 | 2.06 | 2.75 |
| 6+3 | 2.06 | 2.48 |

The 80% limit of 0200 suggests that 25% would do for 4+2. That saves 6% of the disks, but rests on one workload, and was not
tried. A test fills pools with 1, 2, 3, 4 and 8 disks per shelf to their allocation limit, and overwrites them twice
with a shelf down, with takeovers. At 8, 32 and 64 MiB no data lacked parity. Nor did any in real clusters with a full
768 MiB pool at 2+1 and 4+2, overwritten once in random 16 KiB writes.

## Growing

Cluster files of 0.1.0 state `data_disk_size`, so it became a minimum. Changing the extent size would move every
block. Instead the extent size stays, and the store appends extents once all disks are larger. A new pool takes the same
path at its first open, so the upgrade has no code of its own in the store. Adding disks was the alternative, but a stripe
needs one per column, which doubles a 4+2 pool.

Growing at a shelf's start was rejected: it could fill a file system without the operator's knowledge.

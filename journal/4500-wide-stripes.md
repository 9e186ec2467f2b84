# Wide stripes on 3 to 12 shelves

## Problem

A pool needed 2.75 raw bytes per usable byte: parity 1.5 × garbage collection 1.375 × the reserve for a lost shelf 1.33. The first and
the last factor follow from having three shelves. The target was 1.55 with eight, while surviving any one shelf or any two disks.

## Which shelves a segment spans

| Option | Raw bytes with 8; 9; 12 shelves | Result |
|---|---|---|
| Every segment spans every shelf, with the pool's columns per shelf | 1.54; 1.50; 1.43 | Chosen. The allocator, the write quorum and the widths with a shelf down are the old rules with N in place of 3. |
| At most 16 columns, on the emptiest disks | 1.54; 1.61; 1.56 | The ninth shelf makes it worse, because the reserve becomes a whole shelf instead of one column. |
| 10+2 with one column per shelf, from 12 shelves | 1.54; 1.50; 1.50 | Survives two shelves, but a pool would change its columns per shelf when it grows. |

These figures are computed. The chosen layout's price is the width: 22 reads for a block of an absent disk at 12 shelves. One block in 12 is on a lost shelf,
so the mean is 2.75 reads per block, against 2.6 at 8 shelves and 2.0 at 3.

Two searches were exponential or cubic in the width. Finding corrupt cells enumerated all 2^n column sets, and now only those of the right size: 23 at 22+2.
Decoding inverted a k × k matrix, and now inverts one of the size of the erasure.

## Space for garbage collection

1.375 gives 1.69 at 14+2, so wide pools get 1.25. `store_drain --capacity 2G --overwrites 3 --shelves N --fill F` on tmpfs, uniformly random 4 KiB writes, one run each.
Only the byte counts are reported, because the machine was busy.

| Shelves | Full | Disk bytes written per host byte | Disk reads per written block |
|---|---|---|---|
| 3 | 70% | 1.89 | 0.11 |
| 8 | 70% | 1.78 | 0.33 |
| 3 | 95% | 2.26 | 0.27 |
| 8 | 95% | 3.18 | 0.72 |

Three shelves collect cheaply only because their unused parity reserve is a third of the disks.

The free segments that a checkpoint needs are a count, about 14. With 1 MiB extents they would take 200 MiB at 14+2, and no pool below about 4 GiB would reach 1.55.
So a wide pool starts with smaller extents, and a pool that has grown subtracts its larger segments from its capacity (`capacity.cc`).

A wrong guess: that the geometry's rule against growing into the remainder was harmless. With short extents the remainder exceeds the parity reserve of 1/21, and a new pool
reported `lacks_parity_reserve`. A test over all shapes and capacities found it.

## Formats

A descriptor is 24 bytes and 8 for each of max(n, 9) columns. It needs no version, and those of three shelves keep their bytes. The disk table gets version 3
only with a data shelf, so a three-shelf pool stays readable by 6cec25df at level 4. A pool that is created wide starts at level 5.

## Data shelves have no vote

Everything that protects a quorum shelf comes from the mailbox record on it: the rollback check, the revert check, and the refusal to create a pool over another.

| Hazard | Options | Chosen |
|---|---|---|
| A shelf is rolled back, and a former owner reserves it again. Its syncs would advance the write generation and hide the rollback. | Put the epoch into the generation; or confirm the epoch at a voting majority after each reservation | The confirmation. It also covers a reverted controller, and costs one round trip without disk I/O. |
| A new pool is created on another pool's data shelf | | A label with a membership is refused unless the UUID matches. |
| An empty quorum shelf is listed at a data shelf's position | | The shelf checks the index against its own cluster file. |

The simulator found the last one, in 2 of the first 2,500 wide seeds. With three shelves, an exchange had always cost the majority, so nothing was labelled.

## Adding and retiring

Controllers read the cluster file once, and many threads share it. So a shelf is added by a rolling restart and a command, and not by changing that object.
The command is needed because both controllers must reach the shelf before data depends on it.

Relocation needed nothing new: a segment with another width or a draining disk is rewritten like one that was written with a shelf down. Widening always gains
free segments. Narrowing needs them, so a drain is refused unless the capacity fits with the parity reserve.

A retired shelf keeps its entries in the disk table. Removing them would change disk indexes, and could lower the table's highest invalidation generation below that of a descriptor.

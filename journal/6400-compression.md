# Compression

The target: pages that LZ4 compresses 2.8 times take half their size, at 80% of the request rate and 1.5 times the p99, and incompressible data costs under 5%.
The store addresses 4 KiB cells, a location entry has 96 bits for its value, and no write reads the entry that it replaces.

## The algorithm

Files of PostgreSQL 15 with data checksums: `pgbench` at scale 5 after 20,000 transactions, a synthetic table of 400,000 observations with two indexes, English prose, and the WAL of all that.
Each 4 KiB block is compressed alone. The ratios include the fragment's header and its rounding. One run, with thread CPU time, at a load average of 180.

| File | LZ4 | zstd -1 | zstd -3 | LZ4, whole fragments per cell | LZ4, µs to compress and expand | zstd -1, µs |
|---|---|---|---|---|---|---|
| Observations | 1.76 | 2.20 | 2.21 | 1.00 | 5.5, 1.7 | 19.8, 6.8 |
| Their index by patient | 1.92 | 2.79 | 2.82 | 1.00 | 4.7, 1.7 | 17.0, 6.3 |
| Their primary key | 1.86 | 3.47 | 3.51 | 1.34 | 3.9, 1.9 | 17.2, 8.5 |
| Prose | 1.75 | 2.42 | 2.44 | 1.08 | 9.0, 2.5 | 23.7, 9.8 |
| `pg_proc` | 3.58 | 5.02 | 5.00 | 3.11 | 4.3, 1.7 | 14.3, 6.8 |
| `pgbench_accounts` | 7.54 | 11.09 | 11.94 | 7.45 | 1.7, 0.7 | 8.6, 2.9 |
| WAL | 4.43 | 6.90 | 6.87 | 3.09 | 2.7, 1.1 | 10.1, 4.0 |

zstd stores 20 to 46% less, at four times the CPU in both directions. Three encoder threads would drain about 100,000 blocks/s with it, which is below what a pool takes today,
and it would add 13 µs to a read of 8 KiB. So LZ4 it is. A fragment names its algorithm, so garbage collection could later recompress cold data with zstd, under a new feature level.

## Packing

| Option | Verdict |
|---|---|
| Whole fragments in each cell, and their index in the entry | The simplest, and the first plan. The table's fifth column shows that ordinary tables and indexes would gain nothing: two fragments of 2.3 KiB fit no cell. |
| Units of 32 KiB | A fifth better, but an overwrite of 8 KiB reads and rewrites its neighbours. |
| A cell names its continuation | Two reads in sequence for a third of the fragments. |
| Continue at the next address | That is on another disk: 1.7 requests for 8 KiB instead of one. |
| **Continue in the next cell of the column** | Chosen. One request. Each column's end wastes half a fragment, which is about 1% at 14+2. |

The entry has no room for a second checksum. So a cell's checksum is chosen, from a seed that counts up along the column, and 4 bytes of the cell make its CRC32C equal to that.
Damage is still detected with 32 bits. Stale contents after a lost write are detected with the seed's 26, and then again by the fragment's key and the block's own checksum.
The stripes layer needed two small methods, and parity, repair, rebuild and scrub no change.

The stripe header has one tag for each cell, which cannot hold its fragments' keys. It has their positions, which suffice to skip the dead ones, and the keys are in the fragments.
The dead block tree keeps its masks over 64 cells, with one mask for each size class and aligned position. Looking up each fragment in the location tree instead would cost garbage collection a leaf read per fragment.

The store returns a block as the journal held it, encrypted, so that no reader of the store changed. That costs a second encryption, and lets each read verify the original checksum.

## Accounting

| Option | Verdict |
|---|---|
| Read the replaced entry at each overwrite | Exact, but one leaf read per write instead of 0.1. |
| Subtract each entry's saving until it is replaced | Counts the saving of an overwritten block twice, and so overcommits. |
| **Count the size of all entries, hidden ones too, and take the minimum with the logical size** | Chosen, for each family. It is an upper bound, exact for incompressible data, and needs no read. |

A family must count from its first write, so an existing volume cannot be switched on. A scan of its entries would allow that, without a change of the format.

The headroom is inside the capacity, and not in the 1/32 beyond it, which checkpoints need. As it is at most the saving, a pool never holds less than it would without compression.

## Detecting incompressible data

The worker decrypts and compresses one block in 63 of each volume, until one shrinks. Only then does the volume's data of that batch go to the encoders for compression.
A state that lasts between checkpoints would save the samples, but would miss the first batch after each change. Small batches are sampled in full.

## Results

[space.md](../docs/space.md#what-it-saves-and-costs) has the table. With data that LZ4 compresses 2.7 times, a stored byte holds 2.48, the mixed load keeps 95 to 101% of its rate, and the p99 is 0.9 to 1.2 times that without compression.
Incompressible data keeps 98 to 107% of the mixed rate, and 94 to 101% of one volume's write rate, which is within the spread between runs.

**Pure writes to one volume reach only 67 to 74%.** That has not been profiled. The likely cause: the worker waits for a batch's compression, an estimated 25 ms, before it collects garbage and writes the map, whereas uncompressed stripes are sent during those steps.
The next step is to compress checkpoint N + 1 while N is written, and to add the keys to the headers afterwards. It needs no change of the format.

## What the first version got wrong

An independent check found no lost data, and three smaller faults:

| Finding | Change |
|---|---|
| Hidden entries took 6.4% of a full pool under random 4 KiB overwrites. I had estimated 3.5%, so the alert at half of a 10% headroom flapped without any expansion. | The headroom is 1/8, and the alert comes with 3/8 of it left. |
| A volume of 160 MiB, stored in 21, could not move to a pool of 64. | A move whose logical size does not fit needs 1.25 times the stored size. |
| A partial trim of a compressed block fails once the headroom has ended. | Documented. |

## Data size

A first run compared 100 GiB with 464 GiB ([7403](7403-one-tebibyte.md) has its table, and the run with 1 TiB). **1 TiB was not reached:** the shared machine gave the fill 270 to 450 MiB/s, and it had to stop for other work.
The owner's loop took 45 s of CPU for about 90 GiB, so an idle machine should need about 10 minutes.

The pause and the cold reads do not grow, and the rebuild grows with the stored bytes. Two things grew faster, in single runs under different load, and neither is explained:

- The deletion took 9.5 times as long for 4.6 times the data.
- The owner's memory beyond its map cache grew from 334 to 1,058 MiB. A page with its reference counts is a little over 4 KiB, so the allocator's size class may explain a fifth of that.

Removing a segment erases all its dead marks in one checkpoint. That is up to 14 entries for 64 cells of ordinary fragments, against one without compression, and will matter with segments of many GiB.

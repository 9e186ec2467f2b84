# Rebuild of live data

## Problem

A rebuild decoded every written row. A pool with free space keeps up to four times its live data as garbage, so redundancy returned 4.4 times later than the live data needs.

## Options

| Option | Result |
|---|---|
| Skip dead rows | Garbage is scattered in 4 KiB blocks. With a quarter live, 32% of the rows of 4+2 are dead, and 2% of those of 14+2 (computed). A column would also need a bitmap instead of a row count. |
| Relocate everything | About 3.5 blocks of I/O and a map update for each live block, against 1.5 for each block in place. |
| Relocate the segments that are less than half live, and rebuild the others in place | Chosen. Relocation already exists, and the collection was due anyway. |

The rebuild marks a sparse segment, charges its live bytes to the same rate limit, and goes on. Segments that still exist after that pass are rebuilt in place. So it needs no
rule for a garbage collection that is blocked, slow or out of space. Segments with fewer spare columns go first.

The first version relocated in every rebuild. With 32 MiB and a delay of 20 ms it then missed the 2.5 s of `RebuildOverlapsItsRoundTrips`, because a checkpoint takes more round trips
than the few rows that it saves. So only a rebuild of at least 1 s at its rate limit relocates.

`LiveRebuildTest` has 24 MiB live in 136 MiB of segments, in simulated time and at a rate limit of 4 MiB/s. Redundancy returned after 1.40 times the live bytes' time.
Rebuilding in place needs 5.6 times, and 6.4 if the marks are charged too because no checkpoint runs.

On real processes, a 2 GiB pool with 698 MiB live in 3,041 MiB of segments lost a shelf's disks. At a limit of 100 MiB/s, redundancy returned after 8.6 s, or 1.24 times the live bytes' time.
That was one run without host load, on a busy machine. The effect on hosts' latency is not measured.

## State and next steps

Wide stripes, adding and retiring data shelves, data threads and this rebuild are complete. These are not built:

1. **A rate that follows the disks' idle capacity.** Both limits are fixed, and generated cluster files state them. A scrub still reads garbage. Measure a database's p99 during a rebuild first.
2. **Real devices**: whole block devices found by label, explicit formatting, spares. The disk table stores each disk's size, but the allocator still gives all disks the same extents.
3. **Retiring a quorum shelf**, which is a Paxos reconfiguration and needs a model in `spec/` first.
4. **Full parity with a shelf down** stops at 50% occupancy, which was chosen for 2+2 (0200). 12+2 could keep it until about 75%.
5. **Shelf threads**: measure the load-driven version (4510), and reads beyond 530,000/s once the controller allows them.
6. **Compression**, and runs with 1 TiB.

# Parity with a shelf down

## Problem

With one of three shelves down, the store wrote 2+2 segments until live blocks filled 80% of all
segments, and 4+0 after that. The loss of one more disk then destroyed acknowledged writes, even if
the shelf returned. `status` counted them among the `degraded_bytes`, like all the older data that
merely waited for the shelf. The docs said that this needed a nearly full pool. It began at 60%.

## Options

| Option | Result |
|---|---|
| Delay writes until the shelf returns | One failure becomes an outage of any length. |
| Disks that hold a full pool at 3+1 | They have 11/8 of the capacity, or 1.03 at 3+1. Stopping at 85% occupancy would need about 15% more disk for every pool, to cover only a fill level that already raises an alert. |
| 3+1 as a new kind of segment | A new format, and no way to rebuild its second parity column. |
| 3+2 with one column on the missing shelf | Chosen. It is 3+1 while the shelf is down. The format, the rebuild and the later widening are unchanged. |

## Measurements

The store ran on in-memory disks of 11/8 of its capacity. It was filled and overwritten once. Then a
shelf went down, and twice the used size was overwritten uniformly at random. Cells give the share of
the used size that had been overwritten when the first data lacked parity. Each ran once.

128 MiB in checkpoints of 256 blocks:

| Occupancy limits for 2+2 and 3+1 | 40% full | 60% | 70% | 80% | 90% | 100% |
|---|---|---|---|---|---|---|
| 80%, no 3+1 (before) | never | 0.29 | 0.11 | 0.02 | 0.03 | 0.02 |
| 80%, 85% | never | 0.36 | 0.21 | 0.32 | 0.06 | 0.05 |
| 70%, 85% | never | never | 0.21 | never | 0.06 | 0.05 |
| 60%, 85% | never | never | never | never | 0.11 | 0.05 |

The first guess, to add 3+1 above the old limit, gained almost nothing: 2+2 had used up the free
segments by then. With checkpoints of 1,024 blocks, 60% still failed at 75% full and 50% did not, so
the limit is 50%. At 80% full both failed with those checkpoints, which are 3% of the capacity.

With checkpoints of 64 blocks, a pool that was 80% full lost parity at once, because the loss of the
shelf closes the three open segments. Three more segments in the reserve fixed that.

1 GiB in checkpoints of 1,024 blocks, with that reserve. Write amplification, in parentheses, includes parity.

| Limits | 60% full | 80% | 85% | 100% |
|---|---|---|---|---|
| 80%, no 3+1 | 0.49 (8.4) | 0.08 (5.3) | | |
| 50%, 85% (chosen) | never (2.5) | never (5.3) | never (8.1) | 0.08 (6.7) |

Data that still gets no parity is now counted as `unprotected_bytes`.

## A mistake

The first version planned full width whenever all widths were equal, as they are with every disk up. A
shelf that failed between the plan and the first append then gave a 4+0 segment in an empty pool. One
of 4,000 simulator seeds lost a block that way.

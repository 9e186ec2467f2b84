# A rebuild's baseline

## Problem

A rebuild raised a database's read p99 3, 47 and 17 times, and the two worse runs were almost as fast as one without hosts ([6204](6204-where-the-time-goes-at-74e3d3b5.md)).

## The trace

Commit a012f7d8 logs each interval of [5420](5420-idle-capacity.md)'s controller. On a quiet VM with the shelves on its disk, it showed two causes.

1. **The first pause was slow, and set the baseline.** Its p99 was 2.6 ms, and that of all later pauses 0.35 to 0.42 ms. The baseline was the p99 of a decaying sum of the pauses, in which the first one stays over 1% of the requests for many seconds.
   So the rate grew without feedback, to 750 MB/s.
2. **The benchmark deleted the failed disk's file.** The shelf closes it at the replacement, and ext4 then frees its blocks. On a busy machine, `strace` showed the shelf's loop in that `close` for 145 ms, and in the new file's `fsync` for 60 ms.
   On the quiet one, hosts paused for 23 to 58 ms, which is about 1% of a rebuild of 4 s. Latencies then stayed high for a second, probably from the file system's discards. That is what made the first pause slow.

My first guess, that stalled hosts look idle and so lift the limit, did not occur in any trace.

## Options

Each value is one run, with 1 GiB stored, 20,000 requests/s, and the file deleted.

| Baseline | Slow from | Seconds | Read p99, ms | Alone, ms |
|---|---|---|---|---|
| The p99 of the sum | 1.5 times | 4.4 | 2.26 | 0.93 |
| The lower median of the last seven pauses' p99 | 1.5 times | 19.8; 12.4 | 1.15; 1.13 | 0.82; 0.71 |
| The same: **the choice** | 1.75 times | 16.2; 6.2; 11.4 | 1.51; 2.28; 1.80 | 0.93; 0.84; 0.78 |

The median omits the pauses that contain a checkpoint, so it is below the hosts' real p99, and with 1.5 times the rate stayed near its minimum. Hence the higher factor.

The runs of the second row also reduced the rate from the job's actual rate instead of from its limit. In `RebuildRateTest` with slow devices that took 10.7 instead of 8.9 s, for a p99 of 0.88 instead of 0.94 ms, so it is left out.

`bench/rebuild.py` now rebuilds twice: with the file moved away, as a failed drive frees nothing on the others, and with it deleted as before.

## What remains

The last row is from dfb81060, and was measured only after the choice. **It misses the target of twice the p99 in two runs**, and with the file moved away in all three: 2.1 to 2.6 times, in 5 to 7 s.
So the deletion was not the remaining cause, and I went too far with the factor. The second row met the target for reads, at two to three times the duration. Try `kToleratedBucketCount` 5, and 4 with the reduction from the actual rate.

A shelf with disk files still closes and creates them on its loop. A replacement therefore pauses that pool's reads once, for as long as the file system takes.

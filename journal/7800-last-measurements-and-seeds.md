# The last measurements and seeds of 0.2.0

## Compression and replication

[space.md](../docs/space.md#what-it-saves-and-costs) and [replication.md](../docs/replication.md#speed) have three runs each at dfb81060. They are worse than the figures that they replace.

| Figure | Earlier builds | dfb81060 |
|---|---|---|
| Compressible writes, as a share of the rate without compression | 83% in the one quiet run ([7400](7400-compressing-ahead.md)) | 84; 72; 86% |
| Compressible data's write p99, as a multiple | 0.8 in that run | 2.3; 2.5; 0.6 |
| Incompressible data: the mixed rate, and the write rate | 105%, and 89% | 97; 95; 104%, and 102; 102; 86% |
| A first copy, MB/s | 1,032 to 1,300 into memory that had been touched | 430; 661; 621 with the documented command |

The p99 without compression was 8 to 14 ms, against 1.2 in the earlier quiet run. So a disturbed host may explain the multiples, but that is not shown.
Loads of 3 s cannot decide a difference of 5%.

## Seeds

One of 20,000 new seeds failed at dfb81060. Of those, 2,000 had more shelves, 2,500 local logs and 2,000 compression. None of 15,000 others had failed at 6f03c94e.

    build/simulator/pairstore_simulator --seed 80011461

The pool has no `journal.sync`. The shelves lose power, and then the partner. The owner cannot rule out that it was reverted, so it stops serving and truncates its journal to its committed position, LSN 1178.
It takes the pool again, which sets `are_mirrored_records_committed`. The partner then reports LSN 1179, and the pool stops with `the pool lacks a committed write`.

By reading the trace and `discard_outdated_replica`, LSN 1179 was mirrored but never committed, so no write is lost. The flag assumes that the owner has kept every record that it has sent, which
the truncation breaks. [bugs/6803](bugs/6803-seed-1000127.md) had the same flag as its cause. Clearing it here would also hide a real revert, so the fix needs the model first. **It is open.**

# State of replication, and next steps

## State

Replication, promotion, test clones and reversal work end to end ([5500](5500-replicas-are-published-staging-volumes.md)). Moves use the same copier ([5501](5501-moves-are-copied-by-the-controller.md)).
PostgreSQL starts at the second site after the loss of the first, in `tests/databases/test_postgres.py`. `tests/simulation/replication` has the seeded fault test.
[docs/performance.md](7290-figures-of-earlier-builds.md#replication) has the figures.

| Target | Result |
|---|---|
| A first copy at 1 GB/s | Missed: 358 to 722 MB/s, by VM and load. |
| A lag under 10 s at 30,000 writes/s over 80 ms | Met: 4.1 s at most, in runs of 10 s on tmpfs and a busy VM. |
| The database's p99 within 1.5 times | Missed: 1.70 and 1.63 times in those runs, with the load generator as the writer, and ten times on an overloaded disk. The run on a quiet VM was cut off by its own timeout. |
| An incremental backup faster than a full one | Its copy step fell from 1.79 to 0.3 s with 256 reads in flight. With 15% of the volume changed in 8 KiB pieces it only equals a full copy. |
| 20,000 volumes with schedules | A period takes 1.3 s, also after a controller's crash. |

The copier's profile is flat: 57% kernel, 20% AES-GCM, 12% `memmove`. Each byte crosses two TLS connections, of which one is local.

## Next steps

Items 1 and 2 are continued in [6604](6604-copier-threads-and-paced-updates.md). Items 3 to 5 are done in [6601](6601-deleted-volumes-clones-and-quotas.md), and item 6 in [6600](6600-page-stamps-bound-a-comparison.md).

1. Run `bench/replication.py lag` on two quiet machines, with pgbench as the load too. An update is sent as one burst, so try pacing it over the interval.
2. For the first copy, give the copier several threads, or let it read its own pool without a socket.
3. Let a drain move deleted volumes. One design gives each a reserved name, `deleted.<uuid>`, while it keeps its `deletion`, and moves it with its snapshots' family.
   The move must convert its expiry and `data_generation`. The import's validation, the export tracker, the listings and the indexes of groups and schedules must allow for it.
4. Give a remote's credential a space quota. Today a source can fill the destination's pool.
5. Two replications into different pools of one cluster can create volumes of one name, if their first updates end within about 2 s.
6. A comparison of snapshots still scans the whole block map, for `attach --since` and when the [change log](5502-change-log-for-replication.md) is lost.
7. Item 7 of [4604](4604-changed-blocks-and-what-remains.md), the store's error code for a full file system, is open.

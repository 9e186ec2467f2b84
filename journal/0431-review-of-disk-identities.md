# Review of disk identities, rollback detection and the parity reserve

## Faults found

- Two shelves of one other installation were reserved at the first start after an upgrade, because a 0.1.0 journal
  has no pool UUID to dispute their majority. The third shelf's record lists the journal's random ID. A controller
  whose 0.1.0 journal the first two replies do not list now waits for the third, and stores nothing that they say.
  A journal that no shelf lists may be foreign or merely outdated, so it is still resynchronized.
- A failed write of the log marker was dropped without a log line. It now fails the disk until the next reserve.

## Checks without a finding

| Check | Result |
|---|---|
| ISA-L 2.31.1 on a CPU with GFNI, 768 reads after a shelf replacement | 0.1.0: 768 fail. Now: none, for each of the three shelves. |
| 30 rounds of `SIGKILL` for one to three shelves under load, six with both controllers, then a copy of the directory | No disk was taken for rolled back or foreign. |
| The parity reserve test with 1024 MiB pools, which had timed out | No livelock. The fixture copied its model at each checkpoint; without that, a case takes 33 to 77 s. |

No commit waits for the log marker's label writes. To see whether they delay commits on the same file, builds with
and without them ran 1,000 writes/s of 4 KiB with `journal.sync`, alternating eight times for 4 s. They were clang -O1 builds
with default polling and all files on one virtual disk, on 32 cores at a load average of 40 to 60 from other work.

| Marker | p50 in ms, median and range | p99 in ms, median and range |
|---|---|---|
| Written | 1.06 (0.39 to 3.2) | 30 (1.0 to 89) |
| Not written | 1.13 (0.42 to 3.1) | 34 (1.1 to 56) |

The other work dominates. The quietest runs of the two builds are equal.

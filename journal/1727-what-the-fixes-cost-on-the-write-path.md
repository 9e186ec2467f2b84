# What the fixes cost on the write path

Commit d02b8c53 has XXH3 checksums, two copies of the metadata and new checks of each writer. It and b565d36 ran alternately, four
times each, on an otherwise idle machine with 32 EPYC cores. Journals and disks were on tmpfs, with `journal.sync` and encryption,
without TLS. Busy threads polled.

    pairstore dev up DIR --pool-size 2G --set journal.sync=true
    pairstore bench --duration 15s

| Closed loop of 4 KiB writes | b565d36 | d02b8c53 |
|---|---|---|
| Writes/s, median | 336,000 | 338,000 |
| Writes/s, range | 318,000 to 354,000 | 322,000 to 354,000 |
| p99, range | 1.5 to 1.7 ms | 1.5 to 1.7 ms |
| Longest pause of any run | 7.8 ms | 25.4 ms |
| CPU seconds of a run, median | 319 | 320 |

The rates do not differ beyond their noise. The other three runs of d02b8c53 paused for at most 9.0 ms. Reads, large writes, full
pools and takeovers were not measured.

Commit 099aca74 adds, among other fixes, parity in the disk log, a further parity column for metadata and a table of each volume's last
writers. It was measured in the same way.

| Closed loop of 4 KiB writes | b565d36 | 099aca74 |
|---|---|---|
| Writes/s, median | 339,000 | 253,000 |
| Writes/s, range | 332,000 to 340,000 | 244,000 to 266,000 |
| p99, range | 1.6 to 1.8 ms | 1.9 to 2.1 ms |
| Longest pause of any run | 7.7 ms | 7.6 ms |
| CPU seconds of a run, median | 317 | 284 |

The highest rate is a quarter lower. The share of each fix was not measured. The log's parity is the likeliest cause, because the
owner reads every logged byte once more.

Commit 5cbbf55c adds a checksum of each write's header. Its median was 269,000 writes/s (247,000 to 281,000) against 336,000 (329,000 to 343,000)
for b565d36, a fifth lower, with a p99 of 1.8 to 2.1 ms against 1.6 ms.

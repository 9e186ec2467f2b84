# What remains of the tail and the disk rows

Single runs of the build in [5201](5201-checkpoints-beside-bursts.md), with the shelves' logs, 2 GiB pools and loads of 2 to 4 s. None alternated with an earlier release.
The two latencies omit the first second or two of their loads. [5204](5204-where-the-time-goes-at-9fa95ba1.md) has whole loads, whose p99 is two to four times as high.

| Figure | Measured | Target |
|---|---|---|
| Scaled peak, healthy: write p99 | 1.6 ms | 2 ms |
| Scaled target load on a survivor: p99 | 9.9 ms | Twice the roofline's, so about 3 ms |
| A survivor's capacity | 59 to 60% of the roofline, at 66 µs and 14 for the generator | 75% |
| The peak's requests on a survivor, with the production map cache | 121,000 writes/s | 120,000 |
| A scan through a kill | 1.85 GB/s; the database's read p99 2.8 times as high, and its longest pause 13 ms | 1.95 as scaled; twice |
| Random reads on the disk | 63,500/s, 40% of fio. On another machine's slower disk, 71%. | 50% |
| Streams on the disk | 402 MiB/s, 12% of fio after parity. On the slower disk, 28%. | 50% |

Not measured: the healthy pair under the target load, `kill-imaging`, and a commit log beside a backup, a restore or clones.

## Next steps

1. **Hedging doubles the reads of a saturated disk.** The device did 129,000 reads/s for 63,500 of the host, which is 82% of fio. On the slower disk, the shelves got 1.19 requests per read at a depth of 2,048, and 1.005 at 256.
   By reading, one old read makes `Run::get_responsive_columns` avoid its whole disk, and each reconstruction reads five columns. Avoid only a disk that is silent or slow on average, hedge only the read that is late,
   and cap those hedges at a few percent.
2. **Streams write 3.9 bytes to the one device per host byte**: two logs and the stripes. That alone limits them to 38% of fio after parity. They need the logs on other devices, or large writes that are acknowledged from their stripes.
   On the faster disk the device was not the limit, with 1,582 of 5,158 MiB/s, and the servers used 4.5 cores. Look at the checkpoint's window and the log's groups in flight there.
3. **Huge pages for the heap** gave the best capacity, 69% of the roofline, and the best p99, twice. Both were runs with little stolen time, and entries 0181 and 0590 rejected them for their faults.
   Alternate `MIMALLOC_LARGE_OS_PAGES=1` with the default, and include the pause at a kill and the idle memory.
4. **The target load's slowest writes wait 7 to 8 ms for their commit**, and no longer in the host's queue. The load uses 29 of the 32 vCPUs, polling included.
5. The map lookup is still 4.7% of all CPU time, in about seven dependent cache misses for each leaf. Lookups of one batch could descend together.
6. The load generator is unchanged. Its own code is 7% of all CPU time, of which a third makes and checks the pattern.

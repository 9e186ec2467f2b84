# What limits one pool's writes

The targets are 200,000 writes of 8 KiB per second and 2 GiB/s of streams. **Both are missed:** a deployed pool takes about 81,000 and 600 MiB/s,
on a machine with 0.63 of the reference roofline (entry 4200). The store alone drains 225,000 to 248,000 and 2.4 GiB/s, without TLS (entry 4202).

| Thread | µs per 8 KiB write, with polling | Busy |
|---|---|---|
| The pool's loop | 11.5 | 94% |
| Each shelf's loop, which takes the log | 20 for all three | 81% |
| The partner's loop and I/O thread | 7.2 and 8.5 | 59% and 68% |
| Encoders | 22 for all three | 72% |
| Worker | 5.8 | 46% |

Streams of 1 MiB cost the loop the same 1.4 µs per KiB. So its cost is per byte, and not per request.

## Next steps

1. Profile the loop under `bench/deployed.py volume-writes`, and move its passes over the data to a log thread. On a loaded machine, XXH3 and `store_group_parity` led its profile.
2. Spread a shelf's log writes over threads, and compare `journal.log = "controllers"`. The encoders come next: at 72%, they will need a fourth thread or less polling.
3. **The peak's write p99 rose from 28 to 51 ms to 48 to 61 ms** between 6cec25df and the build of entry 4200, and the cause is unknown. Repeat `peak` with one encoder thread,
   without drafts, and without the burst deferral, to see whether checkpoints contribute.
4. `BurstDetector` needs 1.5 times the mean rate, which is exactly the target load's burst, so it recognizes those only by chance. Try 1.25 at a rate that the machine carries.
5. Drafts cost 4 to 16% of the drain rate while the encoders are the limit. Measure them on a map of 100 GiB or more, then draft only while the encoders have spare time, or delete them.
6. The gain of overlapping checkpoints has not been measured alone, because `store_drain` commits at once and the deployed pool is limited elsewhere.
7. With writes of 512 bytes, the loop still takes 12 µs each, after assembly has left it. Assembly on the readers gained no rate in that row: 84,000 before it, and 78,000 to 83,000 after it on another machine.
8. The row `scan-kill`, the production map cache and the disk rows have no figures from an idle machine yet.

## Room for compression

Addresses and checksums are assigned before a stripe is encoded, so compression cannot go into `StripeBuffer`. It fits before the append, as a `MapThreads` job for each group of blocks
that returns packed blocks. `BlockAppend::owner` keeps such a buffer alive until it is sent. A location value with bit 63 set is taken by lost sectors (entry 4201), and tags have 16 unused bits.

# iSCSI's speed on idle machines

[0802](0802-iscsi-speed.md) measured on a busy machine. These are single runs of 3 s of 38b9517 on a 32-vCPU EPYC VM that ran nothing else, on tmpfs, with polling loops.
Each cell has thousand writes/s and reads/s of one session.

| Initiator and depth | tgt | The pair | With `threads.mode = "never"` | The initiator's core, against the pair |
|---|---|---|---|---|
| libiscsi, 32 | 21; 23 | 53; 74 | 75; 60 | 98%; 88% |
| Batching, 128 | 24; 25 | 127; 201 | 160; 125 | 32%; 43% |

## Bottlenecks

- libiscsi makes a system call for each header and data segment, and saturates its core. Five times tgt would leave it 9 µs per write. It took 19, and 13 when the controller
  had no I/O threads, probably because its sends then wake no thread.
- With the batching initiator, the pool's loop spends about two fifths of a write run polling. No iSCSI or SCSI function reaches 1% of its profile. The command window of 128
  and the latency of the hand-offs between threads set the rate. Waking other threads takes 10% of the loop for writes, and 22% for reads.
- For 1 MiB reads, one reader thread was 98% busy.

## Tried

`threads.mode = "never"` gains 26% to 43% for one session's writes, and loses 19% to 38% of its reads, so the default stays. The target's code was not changed.

Three alternating runs on a second VM are in [7290](7290-figures-of-earlier-builds.md#iscsi). Its host was contended, tgt fell to a third of the rate above, and the pair fell further:
a request crosses more threads, and each can wait for the host. Check the steal time in `/proc/stat` before a series.

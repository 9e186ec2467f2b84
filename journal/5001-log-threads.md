# Log threads

## Problem

At 35029422 a pool's loop took 11.6 µs per write and was 95% busy. It stored the parity, verified the records and wrote the local log, and passed bytes to I/O threads, which took another 14.6 µs and did not run in the simulator.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| What moves to a thread | The passes over the bytes, as callbacks with a pinned range | The whole of `DiskLogWriter` and `MirrorSender`. Their decisions cost little per group, and read the ring, the reservation and the mailbox at once. |
| How many threads | Two: the logs, and the mirror | One would take 16 to 19 µs per write on Zen 3. It is used below 8 cores per pool. |
| Who stores the parity | The thread, into the ring | Returning it to the loop, as [4306](4306-the-log-path-and-what-is-left.md) assumed, adds two hand-offs before each send. A stalled thread is harmless, because the end of an epoch waits for it. |
| How a checkpoint waits for a pin | `run_on_worker`, which also works in the simulator | Spinning on a flag deadlocks it. A retained offset would need a message for each release. |
| A light load | [Stays on the loop](5002-when-to-use-the-log-threads.md). The mirror connection moves, and the shelves have a second set of connections. | Always on threads: two wake-ups for each commit. |
| The mirror's return to the loop | Blocks the loop for one hand-off | Holding frames meanwhile would hold their pins, which only the thread may release. |
| The local log's last block | The loop copies it, and the thread writes it separately | Ending a batch at a block boundary delays its last record by a sync. |
| The partner | Receives on its loop, and writes its local log on its log thread | A receiving thread: the loop has no other work, and takes 8 µs per write where it and its I/O thread took 14.6. |

A thread finds damage after the loop has recorded the write. The write then fails like one that a shelf has refused, without counting against that shelf, and is repeated at the next tick.

## What each change gains

`bench/deployed.py --trials 1 --duration 4 --capacity 2G` on a quiet Zen 3 machine with 32 vCPUs, on tmpfs with polling threads. **Each cell is one run**, of one binary with switches, and the vCPUs' waits for their host differed widely.

| `journal.log = "shelves"` | Before | [Pipelined groups](5000-pipelined-groups.md) | And log threads | The same without forwarding |
|---|---|---|---|---|
| One volume, thousand writes/s | 72 | 84 | 91 | 74 |
| The loop's µs for each, with polling | 13.3 | 11.9 | 8.1 | 7.4 |
| Streams, MiB/s | 567 | 739 | 754 | 560 |
| Peak: write p50; p99, ms | 8.6; 108 | 4.7; 63 | 5.2; 63 | 2.6; 44 |
| The same on a survivor | 3.9; 62 | 3.0; 33 | 2.0; 36 | 1.0; 36 |
| The vCPUs' waits, s | 17 | 24 | 52 | 8 |

| `journal.log = "controllers"` | I/O threads | Log threads |
|---|---|---|
| One volume, thousand writes/s | 74 | 125 |
| Streams, MiB/s | 998 | 1,195 |
| Peak: write p50; p99, ms | 1.7; 31 | 1.25; 16 |
| Depth 1: write p50, µs | 80 | 83 |
| The vCPUs' waits, s | 3 | 1 |

With the disk log, the log thread (98%) and the shelves' loops (93%) are now the limit. With local logs, a write at saturation waits 13.5 ms for admission and 2.1 for its commit, so checkpoints set the rate.

## Wrong guesses

- *Prefetching helps the thread's first pass over bytes that another core has written.* In a microbenchmark on Zen 5, hashing 8 KiB took 0.21 to 0.47 µs without it, and 0.24 to 0.50 with it.

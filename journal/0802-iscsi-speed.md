# The speed of one iSCSI session

The target is five times tgt. A first run with libiscsi at depth 32 gave 2.2 times for writes and 3.0 for reads.
Each row is one run on a shared, busy VM. [7290](7290-figures-of-earlier-builds.md#iscsi) has repeated runs.

| Initiator and depth | Thousand writes/s | Thousand reads/s | tgt's writes | tgt's reads |
|---|---|---|---|---|
| libiscsi, 32 | 65 | 79 | 29 | 26 |
| Batching, 32 | 39 | 61 | 20 | 20 |
| Batching, 128 | 78 | 83 | 23 | 21 |
| The same, minutes later under `perf` | 116 | 199 | | |

The first guess was that libiscsi's system calls were the limit. An initiator that batches them did not raise the ratio at depth 32.
No iSCSI or SCSI function is among the 14 most expensive of the controller's profile. The largest share is the kernel's task switches and wakeups
of the I/O thread, the pool's loop and the workers. So one session appears to be bound by the latency of those handoffs, which all protocols share.
The target was not changed. `threads.mode = "never"` was not tried.

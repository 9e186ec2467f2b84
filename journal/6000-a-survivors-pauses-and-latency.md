# A survivor's pauses and latency

## The pause at a rejoin

The longest pause with rejoins had risen from 0.3 to 0.6 s ([5204](5204-where-the-time-goes-at-9fa95ba1.md#regressions)). I expected the resync or the switch to the local logs.
A timeline of 10 ms steps beside the controllers' events showed that both cost under 0.2 s, and that the pause came *before* the resync.
The returning controller's [readiness probe](5302-slow-controllers-by-default.md) asked for all that the survivor used: 14 spinning threads, and then the survivor's rate from and to the shelves. Hosts got 40% of their rate for a second.

The probe now asks for at most four cores and 256 MiB/s. It still fails on a link of 1 Gbit/s. A controller that passes it and is slow all the same is found by a comparison, about 5 s later.

| 264,000 requests/s, 32 vCPUs, tmpfs, polling; ms | Longest pause from a restart to the giveback |
|---|---|
| 6cec25df | 286; 293 |
| Before | 550; 627 |
| With the bound, on a contended host | 200; 306; 93; 205 |

## A survivor's write at the peak

Its median had doubled. I expected the hand-offs to the log thread, as in [5002](5002-when-to-use-the-log-threads.md). The opposite held: at 40,000 requests/s a pool's loop was 85% busy, half of that in the kernel,
because it sent each small group and each ownership check itself, where 6cec25df had I/O threads. Reads were slower by as much as writes.

One binary with switches; 80,000 requests/s for 2.3 s on a quiet Zen 3 machine with 32 vCPUs, tmpfs and polling. Two runs each, in µs. 6cec25df ran on another such machine.

| Variant | Write p50 | p99 | Read p50 |
|---|---|---|---|
| 6cec25df | 266; 241 | 5,407; 1,655 | 240; 210 |
| Before | 549; 520 | 12,780; 10,551 | 375; 381 |
| The log thread sends every group | 393; 342 | 9,044; 6,554 | 262; 239 |
| That, and data writes leave a shelf's loop | 362; 338 | 9,241; 3,555 | 262; 252 |
| That, and reads leave it too | 459; 508 | 5,898; 9,241 | 393; 436 |
| The thread, and checks on only two shelves | 465; 406 | 6,783; 9,830 | 371; 326 |
| The thread, data writes off the loop, and one check at a time on two shelves | 346; 362 | 5,702; 4,653 | 243; 258 |
| That, and four small groups in flight | 348; 334 | 5,898; 8,782 | 264; 270 |

Chosen: the fourth row, with the thread only while most groups overlap, so that a lone write has no hand-off. Fewer checks gained nothing, and would lose the third shelf as a hedge.

The p99 of so short a load is that of its first burst. In a second without it, the commit's p99 was 1.1 ms in the fourth row. In that burst the load generator takes page faults and then sends its backlog at once.

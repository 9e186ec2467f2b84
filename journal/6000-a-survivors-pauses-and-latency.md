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
| With all changes of this entry, on a quiet one | 47; 116; 83 |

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

The final rules, switched on and off alternately in a later build, with loads of 5.3 s:

| | Off | On |
|---|---|---|
| Write p50, µs | 426; 428; 426 | 272; 289; 266 |
| Write p99, ms | 10.8; 4.1; 4.3 | 3.0; 2.6; 4.1 |
| Read p50, µs | 255; 249; 260 | 188; 198; 195 |
| The servers' cores, with polling | 17.1; 17.4; 17.6 | 19.2; 19.3; 18.8 |
| A survivor's capacity by the shelves' rule alone, thousand requests/s | 370; 385; 388 | 385; 375; 387 |

The p99 still misses 2 ms. Most of it is probably the load's first burst: in single seconds of the fourth row, the commit's p99 was 1.1 and 4.0 ms, and the worse seconds of all rows had the most forwarding.
The load generator takes page faults in that burst. No load of a minute has run.

## The pause at a kill

It is not fixed: 72, 30 and 115 ms under the target load, of which the first and the last were in a burst. Five earlier kills without comparisons of speed gave 20 to 52 ms.
The takeover's steps take 4 to 8 ms, 2 to 5 of them to open the store. In one profiled kill, the taken pool's loop was then busy for 80 ms without a gap, 83% of that outside the kernel.
No function had over 9%: the checksums of waiting writes and their copies took about 18%, and the index's lookups 7%. So the backlog drains at what that loop has to spare, and a burst leaves nothing.
Switching off the latency window changed nothing in two kills.

Beside streams of 419 MiB/s, the peak paused for 64 and 113 ms at two kills, and for **695 ms** after one of two givebacks. That pause was not traced. Comparisons of speed were on, and had caused 394 ms after a giveback before.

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

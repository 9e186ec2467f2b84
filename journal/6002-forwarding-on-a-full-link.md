# Forwarding on a full link

## Problem

On separate machines, a saturated survivor sent 3.6 and 4.1 bytes per host byte instead of 3.0. Its shelves logged 2.4 to 2.6, and forwarded only 0.5 of that.
Checkpoints fill the link's queue in bursts, so a write takes a few milliseconds or 100.

- A closed loop of few writes never has the 512 KiB that count as a backlog, and often not 64 KiB in several groups.
- The mean latency does not predict the next burst. So one connection is late by the usual timeout, and the hedge sends everything three times for 500 ms, over the link that is the limit.

## Options

| Option | Result |
|---|---|
| Always forward | A further hop for each commit ([5002](5002-when-to-use-the-log-threads.md)). |
| Forward for a second after each backlog | The peak's bursts would keep it on. Not built. |
| Forward while the mean latency is 2 ms and three times the epoch's lowest | Chosen. Distance and slow disks raise the lowest latency too, and only a queue does not. |
| Hedge only beyond twice the highest such latency of the last 10 to 20 s | Alone, it let a frozen shelf pause hosts for 115 to 233 ms a second after a congestion, where the limit is 50. |
| The same, until there has been no queue for 500 ms | Chosen. During a congestion, a frozen shelf can now delay a commit by twice what the queue does. |

## Measurements

A survivor in a network namespace behind `tbf` at 100 MB/s, with 8 KiB writes for 10 s, without TLS and on a busy machine. One run each, with both rules before that limit of 500 ms.

| Writes in flight | Sent per host byte, before | After | Writes/s, before | After |
|---|---|---|---|---|
| 256 | 2.67 | 2.80 | 4,338 | 4,294 |
| 32 | 3.82 | 2.80 | 2,300 | 3,839 |

The gain at 32 is that of forwarding: the shelves' share rose from 0.10 to 1.05. The longer timeout was not measured by itself.

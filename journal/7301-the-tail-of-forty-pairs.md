# The tail of forty pairs

## Problem

[Forty pairs](6300-forty-pairs.md) had pauses of 7.7 s, and pools whose p99 was minutes. That entry blamed slow controllers that kept their pools. The same run's samples, read second by second, show a second cause.
In the worst pairs, **one pool** fell to 2,000 to 4,000 writes/s with pauses of 3 to 7 s, for up to 200 s, while the other pool on the same two controllers carried three times as much. A slow machine would slow both.

## The backlog limit paced mirrored pools

Each of those pools had logged `checkpoints lag, so writes are slowed`, with limits as low as 1.1 MB. That warning appears once in an epoch, and the run has 54 of them.
The [limit](../docs/takeover.md#the-backlog-limit) is meant for a stale mirror. Before local logs, the disk log's write rate kept it far above the writes in flight. With them that rate is 0, so:

1. 512 KiB in flight to the mirror started a timed read of a log disk.
2. If its first 64 KiB waited 200 ms in a queue, the shelves counted as 0.3 MB/s.
3. The pool was paced as in the last 9% of a journal, until the sample expired after 8 s.
4. The waiting writes then filled the queues, and started the next measurement.

No limit applies now while commits wait for the mirror. For a stale one, a measurement goes on until a read's duration grows with its size, and its best read counts.

## Stolen time

A round's probes last 300 ms, and a starved VM has good moments. So verdicts came late, and most ended after 12 s, when the idle controller probed well.
The kernel counts the time for which the hypervisor withholds a runnable CPU. As a fraction of the runnable time, that stayed at 55 to 78% on those controllers for minutes, with or without pools.

| Stolen from the worse controller; from the better | Thousand writes/s of 4 KiB, mirrored | On the better one alone |
|---|---|---|
| Up to 50%; up to 20% | The offered 30 | Not observed |
| 55 to 65%; up to 20% | 22 to 27 | 25 to 33 |
| 70%; up to 20% | 13 to 17 | 24 to 33 |

So it is a further resource in a round: a controller is slow if it is granted half the fraction that its partner is, and stays so up to two thirds.
[4305](4305-slow-controllers.md) rejected stolen time because it does not show that the partner would do better. Comparing both controllers' fractions does.

The first version treated it like any other resource, which had two defects on the cluster:

| Finding | Change |
|---|---|
| A starved controller and a partner with a capped link each lacked one resource, so neither was slow. The pair carried 2,000 of its 20,000 writes/s. | The probes prevail. |
| A starved controller that restarted passed its readiness probe, and its resync held the pair at 3,000 to 10,000 writes/s for 10 s. | Its stolen time starts a comparison first. |

## Measurements

Eight pairs on 57 VMs, as in [6301](6301-verdicts-among-eighty-controllers.md#the-check). 6f03c94e and the first version got each load in turn. Semicolons separate runs, of 25 to 60 s.

| | 6f03c94e | Both changes |
|---|---|---|
| `peak`: write p99 of the median pool; of the 90th-percentile one, ms | 110 and 3,657 | 47 and 137 |
| The same: longest pause of a host, s | 2.3 | 1.1 |
| Warnings of the backlog limit under `saturated` and `offered` | 9 | 0 |
| `saturated`: thousand writes/s | 195; 178 | 192; 184 |
| The same: the pair with a starved controller | 13.4; 10.1 | 17.4; 16.5 |
| `offered`: thousand writes/s, of 240 | 236 | 233 |

**The tail of the light load fell, and the totals did not change measurably.** The worst pool of 6f03c94e under `peak` was in a pair that lost 3% of its CPU time, so that gain is the backlog limit's.
The starved pair's is the verdicts': one came from the link's probes and one from stolen time. Under `offered`, a survivor carries 27,000 to 29,000 of its 30,000 writes/s, so a verdict bounds the loss but cannot end it.

## Rivals that were not kept

45e692e7 has the second and the third, each behind a switch.

| Rival | Result | Why not |
|---|---|---|
| No comparison at all, as the bound of any cheaper one | 179,000 writes/s, against 192,000 and 184,000 | The probes' cost of about 1% is below the noise, and the starved pair fell to 10,600. |
| A verdict from a ratio of 1.35 on, which bypasses the slow mirror and moves no pool | 184,000 writes/s. With a link capped to a fifth, 111,000 against 107,000, but 2,300 to 5,300 for the slow controller's pool. | No gain in total, and three of eight pairs ran without a mirror. |
| A new host is confirmed once etcd has it | 57 ms against 79 and 82, with 16 pools | The pools restore etcd, and any one of them suffices for that. A confirmed host could then be missing, and its name be registered again. |

## The control plane

| With 16 pools | 6f03c94e | Now | Change |
|---|---|---|---|
| `pool create`, s | 16.8 | 8.4; 7.9 | 16 at a time |
| Register a host, ms | 107; 89 | 64; 58; 82; 79 | Its request's digest goes to three pools at once. |

## A wrong direction in `status`

The extended test of an inbound cap failed, also at 6f03c94e: the verdict was right, but named the sending direction, because the inbound queue also delays the replies to that probe.
Naming the busier direction failed in one of two runs. The verdict's text now follows the probes that the slow controller repeats without load, and three runs passed.

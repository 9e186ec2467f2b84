# Timeouts on a congested network

## Problem

In the promise check on VMs (0170), a survivor fell 47 s behind its load while checkpoints were rolled
back, and a frozen shelf paused a host for 1.9 s. Both were reproduced with one pair on six VMs.

## The survivor

**Wrong guess:** the rollbacks cause the backlog. With the backoff of 0070 in place, a survivor that was offered
14,000 writes/s and 6,000 reads/s fell 45 s behind with a single rollback. It was sending about 210 MB/s, with
5,000 retransmissions: the network was saturated. A survivor must send 3.5 bytes per byte written. This one sent about 4.2,
because three fixed timeouts expired all the time, and each reaction adds traffic.

| Timeout | Reaction | Now |
|---|---|---|
| A log disk lags by 10 ms | A third copy of the disk log | Mean plus four deviations, as in RFC 6298, of the fastest shelf's writes |
| A read waits 20 ms | Four reads that reconstruct it | The same, of all reads of the pool |
| A disk is silent for 30 ms | The checkpoint is written again | Twice the longest silence of the last 2 to 4 minutes, up to 1 s |

The old values are the minimums. The last row uses a maximum because TCP's 200 ms retransmission timeout is too
rare to move a mean. Unlike the backoff that it replaces, it also learns from silences that caused no rollback, and
ignores outages. The first timeout after a quiet period still costs one rollback.

A saturated survivor whose VM was limited to 1 Gbit/s, in interleaved runs of 15 s:

| | Writes/s | Rollbacks |
|---|---|---|
| Fixed timeouts | 7,754, 8,112, 7,723 | 2, 2, 2 |
| Measured timeouts | 9,901, 10,482, 9,916 | 0, 0, 0 |

The three changes were measured together on VMs, and separately only in simulation, with one-way delays of 2 to
30 ms. There the log's hedges in 20 s fell from 76 to 95 to at most 4, and reconstructed reads from 31% to under 2%.

Without the 1 Gbit/s limit, six runs each gave 17,800 to 28,900 writes/s before (median 28,400) and 18,800 to 29,800 after
(median 24,800). A loss is plausible, since the fastest two of three shelves answer sooner than a fixed two. It is
within the noise: six runs of one binary on another pair of these VMs ranged from 29,600 to 58,400.

With 40 pairs on separate machines, three saturating runs and two with faults rolled back 21 checkpoints in 80 pools,
and at most two on one owner. On one VM with 8 vCPUs and disks in `/dev/shm`, the worst pauses of eight trials of
`bench/run.py` were 30 ms for a frozen shelf, 49.6 ms for a killed one (median 13 ms) and 34 ms with no fault.

A load beyond what the network carries still builds a backlog, and a resync on such a network paused hosts for 2.3 s.

## The frozen shelf

It was a double fault. Another shelf had returned empty and was still being rebuilt, so reads that lacked
four of six columns had to wait. Freezing a shelf for 2 s, 12 s after emptying another, paused reads for 2.2 s and
writes for 0.19 s. After the rebuild had finished, a freeze paused hosts for less than 0.1 s.

The wait is correct, but the rebuild was slow: one stripe at a time, with three round trips each. It now works on four
segments at once. In one run each, the two pools of 880 MB took 30 s and more than 33 s before, and 10 s and 24 s after. The hosts' median
latency rose from 13 to 18 ms.

## Also found

`giveback` failed if one status reply of the owner took more than 1 s: it asked the destination to take over, and
did not retry the refusal. It now waits while the shelves receive the owner's heartbeats.

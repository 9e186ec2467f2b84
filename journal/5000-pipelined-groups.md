# Pipelined groups

## Problem

Since 6cec25df the peak's median write had risen from 0.5 to 3 ms, and one pool took 83,000 writes/s although no stage of the disk log was always busy.

A probe timed each write from its arrival to its admission and to its commit, and each group to the replies of its two shelves. At the peak, no write waited for admission.
The median group had 403 KiB, and took 2.5 ms to the first shelf and 3.3 ms to the second. The median commit took 6.1 ms, and the mirror 1.2.

A group passes its stages one after the other, and each stage stores it whole before the next one starts:

| Stage | µs per 8 KiB, on Zen 3 |
|---|---|
| Parity and verification | 2 to 3 |
| TLS and TCP on the controller | 5 to 7 |
| The first shelf receives, forwards and writes | about 11 |
| The second receives and writes | about 7 |

Those are estimates from the threads' CPU times, and add up to T = 25 µs. With two groups in flight, a pool cannot exceed 2 / T = 80,000 writes/s, whatever its threads do.
At a rate r, the latency is the fixed round trip divided by 1 − rT/2. [Forwarding](4304-forwarding-the-log.md) added about 10 µs to T, so the peak's bursts of 60,000 per pool came near that pole.
The limit of a pipeline is its slowest stage, 1 / 11 µs.

## Options

| Option | Result |
|---|---|
| Send a group in pieces | A write still waits for a free group, and the groups stay as large. Not built. |
| Send the whole blocks of the open group early | Recovery would find records of a group that may never end, without parity. Not built. |
| A higher fixed limit | At a light load each write would be a group, with its own padding, system calls and syncs. |
| A further group once 64 KiB wait, up to 32, beside two small ones | Chosen. A small write beside a stream no longer waits for a large group to end. |

Recovery took three later groups as proof that a record was durable. From feature level 3 the third group's padding states that anyway, so level 5 only drops the count.
The records whose loss equals a torn write are the same as before: those in flight at the power loss. They now have more parity.

## Measurements

[5001](5001-log-threads.md#what-each-change-gains) has the gain of this change alone.

A write at depth 1 had seemed to rise from 155 to 195 µs. The same code gave 213, 159, 163 and 195 µs in four runs on one machine, and its reads varied alike, so that was no evidence of a regression.

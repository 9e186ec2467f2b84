# Two pairs on separate machines

## The questions

Local logs, forwarding and the comparison of speeds have run only on one machine, where no link is a limit and both controllers meet the same noise.

1. Do the saved bytes become a higher rate where links are the limit?
2. What do a local sync and the forwarding hop add to a write's latency?
3. Do uneven links and stolen CPU time give wrong verdicts, and does a controller that is five times slower give a right one in time?
4. Does a verified load survive the loss of unsynced writes on both controllers, on a survivor and on every machine?

Two pairs on 15 machines are the smallest cluster that has a pair with a fault beside one without.

## Method

[cluster.md](../docs/cluster.md#scale-on-several-machines) has the commands, the machines and the main table. Three clusters ran on the same VMs, each on its own ports, and got their loads in turn:
6cec25df, the new defaults, and the new code with `journal.log = "shelves"` and no comparison of speeds. The new code was f6cb2ce2 with the changes of [5301](5301-local-logs-become-the-default.md) and
[5302](5302-slow-controllers-by-default.md) as they then stood. The machines' speed drifted: iperf3 gave 1,877, 1,953 and 1,622 MB/s within 16 minutes, so single runs that differ by a fifth prove nothing.

The script's machines used to start at an agreed time, and a slow start then shortened the measurement. They now meet at a barrier once every load runs.

## What each change gains

| Saturated, mirrored | 6cec25df | Forwarding | Local logs |
|---|---|---|---|
| Thousand writes/s | 36.9; 25.9; 36.6 | 38.8; 31.2 | 45.8; 40.9; 38.2 |
| Sent by the controllers per host byte | 4.89; 5.17; 5.24 | 4.02; 4.33 | 3.00; 3.05; 3.30 |
| Sent by the shelves | 0.11; 0.31; 0.28 | 1.07; 1.17 | 0.31; 0.42; 0.59 |
| Written by the shelves | 3.83; 4.11; 4.18 | 3.90; 4.15 | 1.89; 1.93; 2.40 |

**The rate rises by a quarter, although the bytes fall by 40%, and the share of iperf3's total divided by 2.5 is 43 to 51% instead of the intended 65%.** In the best run:

| Median machine | The node | Tunnel and kernel | Stolen | Idle |
|---|---|---|---|---|
| Controller | 22% | 38% | 7% | 33% |
| Shelf | 10% | 30% | 18% | 41% |

The controllers sent 1,126 MB/s, or 60% of iperf3's total, where 6cec25df sent 79%. The guess that the saved bytes would all become writes was wrong, and the likely reason is in the
speed probes' logs: a controller that could send 420 to 490 MiB/s while it received nothing could not also receive that much. Its tunnel spends the same CPU time on both directions. A controller receives
2.3 bytes per host byte (the host's, the mirror's and garbage collection's), which no change has reduced, so its traffic fell only from 7.2 to 5.3 bytes, by the factor by which the rate rose.
The limit on such a network is therefore both directions together. On a duplex link it is not, and that is not measured.

Forwarding gave a survivor no rate either (32.0, 24.2, 33.8 and 34.6 thousand writes/s, against 27.3 without it and 31.7 for 6cec25df): it moves a byte to the shelves' tunnels, on half as many cores.

## Latency

| Write p50 of the median pool, ms | Two shelves, 6cec25df | Two shelves | With forwarding | Local logs |
|---|---|---|---|---|
| One write of 8 KiB at a time | 6.0 | 9.5 | Does not apply | 6.2 |
| One write of 64 KiB at a time | 7.0 | 8.0; 8.8 | 19.0; 12.8; 11.1 | 9.2 |
| `peak` | 20.4 | 26.0; 14.2 | 16.8; 20.7 | 10.4 |

The two middle columns alternated, except for the 19.0. Forwarding costs a lone large write about 3.5 ms here, a hop, so size alone is a poor sign of load. Under `peak` it makes no difference that these runs can show.
A local sync is hidden by the round trip to the mirror, and these VMs' disks sync in under a millisecond.

## Power losses

Each of the four pools had 4,000 verified 8 KiB requests/s on cold blocks, and 1,000 recorded ones on 256 hot blocks, for 135 s. A power loss killed a machine's processes without closing their connections,
and dropped its unsynced writes. It kept the boot ID and writes with `O_DIRECT`, so it tests the mapped journals, and only the simulator drops writes of the local logs.

| Power loss of | Back after | Longest pause |
|---|---|---|
| Both controllers. Only one pool's load had started. | 2 s | 4.3 s |
| One controller, and 12 s later the survivor | 2 s, only the survivor | 3.7 s |
| Both controllers, 0.3 s apart | One after 3 s, and the other after 27 s | 28.9 s: the first [waited](../docs/guarantees.md#with-local-logs) for the second |
| Every machine, after a partition | 6 s | 7.7 s |
| Every shelf, and then every controller | 3 s | 5.9 s |

None of 2.9 million requests failed or read wrong data, all four histories were linearizable, and no command was needed. This is no independent check.

## A second run

Since then the journal has moved to log threads, and a verdict also compares both directions together. Do the figures hold with the former, and does the latter end the wrong verdicts and keep the right ones?

The new code was c8abe572, on other VMs with a round trip of 2 ms. iperf3 gave 1,674, 1,815 and 1,658 MB/s. Runs alternated.

| | 6cec25df | c8abe572 |
|---|---|---|
| Saturated: thousand writes/s | 41.7; 35.9; 37.9 | 48.8; 49.8; 52.4 |
| Share of iperf3's total divided by 2.5 | 51%; 45%; 47% | 61%; 62%; 65% |
| Sent by the controllers per host byte | 4.89; 5.15; 5.14 | 2.98; 3.05; 3.06 |
| Written by the shelves | 3.82; 4.07; 4.07 | 1.88; 1.97; 1.95 |
| Survivor: thousand writes/s | 29.7 | 30.1; 28.3 |
| Sent by the survivor per host byte | 4.14 | **3.60; 3.96** |

The mirrored figures hold or improve. **The survivor's do not, and miss the limit of 3.1.** The unverified explanation is that the log threads overlap groups, so that more of them are below the 32 KiB
from which a group is forwarded. [5302](5302-slow-controllers-by-default.md#wrong-verdicts) has the verdicts.

Two power losses ran under the same load as above, on all four pools: of both controllers, with a pause of 3.8 s, and of all controllers and shelves, with 5.3 s. None of 1.6 million requests failed
or read wrong data, and all four histories were linearizable.

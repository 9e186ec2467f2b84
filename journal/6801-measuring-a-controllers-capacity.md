# Measuring a controller's capacity

## Problem

[Balancing](6603-balancing.md) assumed 60,000 writes/s for every controller. Survivors have carried 12,000 to 17,000 on separate VMs and 120,000 on one machine, and reads and large writes did not count.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Extrapolate the threads' busy time | Batches grow with the load, and separate machines were limited by their links, not by CPU time. |
| Remember the highest rate at which requests queued | A pair at 45% on each controller never shows it before the takeover. |
| Take over, and saturate the survivor | Exact, but gives up the mirror for a measurement. |
| Saturate one mirrored controller through a volume of the lowest weight | Chosen. It sends 3.0 bytes per host byte, and a survivor should send 3.1. |

The manager generates the load, because an operator's machine may have a slow link. The first half of the time does not count, because the journal fills then.

## Result

`bench/balance.py`, once, on a busy machine and on tmpfs. The four pairs measured 1,719 to 1,725 writes/s.

| Plan | Survivor loads, % | Moves |
|---|---|---|
| 1 | 100, 27, 27, 28 | One of the two busy volumes |
| 2 | 64, 28, 64, 27 | None |
| 3 | 62, 28, 63, 26 | None |
| 4 | 62, 27, 65, 28 | None |

No request failed, and the longest pause of a host was 25 ms. With the assumed capacity, the first pair would have counted as 3% loaded.

## Not measured

The result against a real survivor's capacity, and the hosts' latency during a measurement.

# Comparisons of speed on a saturated loop

## Problem

A profile of one volume's writes showed AES-GCM decryption on both pools' loops, although every connection had moved to a thread: 14 to 29% of the owner's loop and 23 to 26% of the partner's, and the kernel's copies besides.
That was a [comparison of speed](5302-slow-controllers-by-default.md). Paced writes trigger one, and it asks for five times the used bandwidth, on the first pool's loop, for 600 ms. So the fastest pairs ran the heaviest probes.
They repeat after 10, 20, 40 and 80 s, so they lower a benchmark of 5 s more than a long load.

A giveback delays writes too. A second after one, beside streams, a pool's requests waited for 356 ms. That fits the 695 ms of [6000](6000-a-survivors-pauses-and-latency.md#the-pause-at-a-kill).

## Options

| Option | Result |
|---|---|
| Probe on a thread of its own | The shelves' loops and the links would still carry it. Not built. |
| Ask for the minimum while both controllers use 512 MiB/s or more | Chosen. A verdict needs three times the other's total, and a probe has one thread. |
| The same if either does | A controller on a slow link uses little, and must still be found. |

The cost: a link that still carries 512 MiB/s is no longer found slow, such as one of 10 Gbit/s beside one of 100. The comparison of CPU time is unchanged.

## Measurements

32 quiet vCPUs, tmpfs and polling. One run each, of three restarts.

| Longest pause from a restart to after the giveback, ms | Before | After |
|---|---|---|
| 80,000 requests/s beside streams | 265; 356; 114 | 79; 132; 110 |
| The target load, 268,000 requests/s | 832; 58; 70 | 234; 115; 103, on a contended host. 127; 81; 104 without the scheduler's windows |

The second build also has five encoders instead of three, and a fix of the scheduler's queue. What remains of a giveback is [a takeover's cold start](7002-the-pause-at-a-kill.md).

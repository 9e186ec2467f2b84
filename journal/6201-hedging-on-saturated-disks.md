# Hedging on saturated disks

## Problem

At a depth of 2,048, the device did 129,000 reads/s for 63,500 of the host ([5203](5203-what-remains-of-the-tail-and-the-disk-rows.md)). One late read made the reader reconstruct every read of its disk,
from five other columns, which made more reads late.

## Steps

| Step | Result |
|---|---|
| A disk is avoided only if it is *silent*, with no successful read for the timeout, or slow on average. Any other late read is hedged alone, from a credit of one read per 32. | In a unit test with one read of 2,000 late, there were still 29% more reads: one sample raised the disk's mean enough to call it slow. |
| One sample raises the mean by a limited amount | On a quiet machine, 95,000 device reads/s for 67,000 of the host: 44% of fio. Removed again. |
| Slowness needs both the mean of 8 reads and that of 128. Silence needs eight times the others' latency. | A light load then needed too many reads to find a slow shelf: five cases of `OneSlowShelfTest` failed. |
| The long mean covers 128 ms, and 8 to 128 reads | Kept. |

I expected the credit to be the whole fix. Counters on a saturated virtual disk showed 5% of the reads reconstructed for a "slow" disk and 5% for a "silent" one, in episodes of a few tens of milliseconds.
Six disks on one device had means between 7 and 40 ms at one moment, and a shelf answers in batches. Queueing cannot be told from slowness by the latency per outstanding read, because by Little's law that is equal in both cases.

Where the other disks answer within 2.5 ms, a frozen shelf is still avoided after 20 ms. On slower disks, the first 50 late reads are hedged as early as before, and the others after eight latencies.

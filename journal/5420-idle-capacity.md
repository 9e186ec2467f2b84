# Rebuild and scrub at the idle capacity

## Problem

A rebuild ran at 400 MiB/s and a scrub at 32 MiB/s, whatever the disks could do, and a scrub read up to four times the live data.

## The signal

| Option | Result |
|---|---|
| The latency of the job's own I/O, or of probes | The job's queue delays itself, so it would yield with no host present. Front-end threads read through their own connections, which the store's worker does not see. |
| The shelves' utilization | Misses the controller's CPU and the links, and says little about flash with many queues. |
| The hosts' latency against a fixed target | The right value differs a hundredfold between installations. |
| The hosts' latency against their own in short pauses | Chosen. It measures the promise itself, and costs one atomic increment per request and 11% of the job's time. |

Every 100 ms the rate changes by a factor of e^(0.1 × (1% of the requests − the slow ones)), within bounds. A request is slow above 1.5 times the pauses' p99. A fixed step in each direction would settle at
a share of slow requests that depends on the request rate.

## Small transfers

The guess that a low rate protects the hosts was wrong. `RebuildRateTest` stores 384 MiB, and runs 4,000 requests/s of 8 KiB, in simulated time. Each shelf has one FIFO device.

| Limit | 300 MiB/s devices: seconds, and read p99 (0.66 ms alone) | 3,000 MiB/s devices (0.61 ms alone) |
|---|---|---|
| None | 1.2; 3.00 | 0.2; 0.68 |
| 400 MiB/s | 1.2; 3.19 | 0.9; 0.66 |
| 32 MiB/s | 12.8; 1.75 | 12.8; 0.61 |
| Adaptive rate | 14.1; 1.67 | 2.6; 0.62 |
| Adaptive rate and transfer size (chosen) | 5.9; 1.00 (1.15 on the merged code) | 2.6; 0.62 |
| The same without hosts | 1.2 | 0.4 |

One step put 400 KiB into a shelf's queue at once. Now each disk gets one transfer at a time, of 1/2048 of the rate, and of more if the job cannot reach its rate that way.

The price is a slow start: with 1,000 writes/s the rate grows by a factor of e in each second. That decides the right column, and does not matter for a rebuild of minutes.

## Scrub

A scrub has sparse segments relocated, as a rebuild does (4520), because rows are almost never wholly dead. That reads and verifies the live blocks, and gives them new parity. A moved block
was preceded by at least one overwritten block, so this adds at most one to the write amplification.

With 24 MiB live in a pool of 120 MiB, a scrub in place transfers 8.5 bytes per live byte. The first with relocation transfers 2.95, and the next 1.99. Parity alone makes 1.5.

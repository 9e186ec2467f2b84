# A full pool without a shelf

## Problem

A 99% full pool without one of three shelves wrote at 0.45 of the rate of a healthy, 33% full one. The target was 0.6.

## Where the time goes

Random 8 KiB writes to 1,500 MiB on tmpfs, with six cores for all servers. One run each on a busy machine, so only the counts and the CPU time are given.

| Per host byte or write | 33% full | 99% | 99%, shelf down | The same, with absent disks as parity columns |
|---|---|---|---|---|
| Bytes that the store appends | 1.09 | 1.50 | 2.67 | 2.66 |
| Bytes read from the shelves that run | 0.09 | 0.45 | 3.09 | 1.92 |
| The worker's µs | 17 | 28 | 66 | 53 |

The first two read counts are those of two shelves, times 1.5. A 3+1 segment is stored as 3+2 with one column on the absent shelf. The columns rotated, so in three of five segments that column held data,
and garbage collection decoded what it had just written. Unusable disks now get the last columns. Hosts' reads of new data need no decoding either.

The remaining factor is the collection itself: 3+1 leaves 11/8 of the capacity where 4+2 has 11/6.

## Rates

`bench/full_pool.py` on 32 shared cores, at a load average of 70 to 85. No quiet machine was available, so these decide nothing.

| Thousand writes/s | 33% full | 99% | 99%, shelf down | Share of 33% | Share of 99% |
|---|---|---|---|---|---|
| First run | 65.4 | 40.4 | 37.3 | 0.57 | 0.92 |
| Second run | 30.8 | 18.8 | 14.1 | 0.46 | 0.75 |

The target holds against the equally full pool in both runs, and against the 33% full one in neither.

## State and next steps

Block devices, spares, unequal disks, the retirement of quorum shelves, the adaptive rate and the scrub of live data are complete (5400 to 5420). These are open:

1. **Measure on a quiet machine**: `bench/full_pool.py`, and `bench/rebuild.py auto 400M 1T`, also on real drives. The only real run of the latter, at a load average of 78, had a read p99 of 10.9 ms during
   the rebuild and 5.8 ms alone. The p99 bound is otherwise shown only in simulated time.
2. **A rebuild sees only its own pool's hosts.** Another pool on the same shelves or controller is not protected, and a rebuild of an idle pool has no limit. Relocation runs at the checkpoints' speed, in bursts.
3. **Devices in the simulator.** Its storage lacks `list_devices()` and `open_device()`, so the shelf's side is tested only with real processes. A device that hangs is not tested at all, and gets no spare until its I/O ends.
4. **The mailbox and the log on devices**, a geometry that is chosen from the devices' sizes, and `devices` in `config generate`. `dev up` reports a pool as online that has no device.
5. **Full parity with a shelf down** still stops at 50% occupancy (4520).
6. **Compression**, and runs with 1 TiB.

# Verified load and history checking

All figures are from a 32-core machine that was shared with other builds (load average 20 to 70).

## Problem

Benchmarks must check every answer at several hundred thousand requests per second. Fault tests must
expose stale reads, lost writes and writes applied twice, which needs concurrent writers on the same
blocks. One mechanism does not do both cheaply.

## Two verifiers

| | Writers per block | Cost | Verdict |
|---|---|---|---|
| Version per block | one at a time | 4 bytes per block | at each read |
| Recorded history | any number | one line per request | afterwards, by `check_history` |

The versions are atomics shared by all threads. Giving each thread its own blocks was rejected,
because no read would then check another thread's write.

A sector's label is XORed into a stream that the label's hash seeds. A plain header would have made
about 6% of the data compressible. The hash also lets `bench` tell its own data from a user's.

With 8 pools on tmpfs, four generator threads drove 321,000 to 374,000 4 KiB writes/s while using 1.2 to
1.6 cores. 400,000 was not reached; the generator's threads were idle for more than half of the time.

## The checker

A search over orders is exponential in the number of concurrent requests, and a takeover leaves
hundreds of them on one block. With unique write values, it is enough to look for two values that
must each precede the other, which is one sort. A history of 135,000 4 KiB operations from 500 hosts
takes 0.28 s, parsing included.

Zeroes are not unique. Checking each read of zeroes on its own is sound, but misses a zero request that
is applied twice. So a read that only one write of zeroes can explain is bound to that write. Against
exhaustive search on 30,000 random histories with zeroes, the checker found all 11,000 violations and
raised no false alarm.

A lost write is visible only if something reads the block before the next write, so writers read
first. If all of them did, a stalled host would have only reads to resend. One write in four is blind.

## The pause

The gap between two replies misses one stuck request among many answered ones. The largest latency
from the intended start grows without bound under overload: a survivor that served 48,000 of 60,000
offered writes/s showed 2.4 s, while no request had waited over 0.26 s for its reply. `bench` reports
both: the pause excludes only the wait for a queue slot.

## Wrong guesses

- An open-loop queue depth of 32 lets the busiest skewed host fill its queue at 2 ms of latency. It is now 256.
- `bench/run.py` first created a pair for each trial. Six trials of 6 s took 530 s, and deleting a heavily
  written pair's disks took up to a minute on ext4 with `discard`. With one pair for all trials, the run takes 65 s.

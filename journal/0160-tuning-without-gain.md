# Tuning that gained nothing

One pool per controller does not carry the 8 KiB peak load, and sequential writes reach under half of
the disk's limit. The profile is flat: the largest function of our own, `resolve_block`, has 3%. So the
constants of the event loop and the checkpoint were varied instead, one at a time.

Each figure is one run of 2 s on an idle 32-vCPU VM, where runs differ by about 10%. The p99 is that of
writes at 60,000 writes/s and 20,000 reads/s of 4 KiB. The mix offers 60,000 writes/s of 8 KiB and as
many reads, without bursts.

| Change | 4 KiB writes/s | p99 (ms) | Writes/s of the mix | 1 MiB write p50 (ms) |
|---|---|---|---|---|
| None | 218,000 | 3.6 | 58,000 | 29 |
| 4 MiB instead of 1.5 MiB of checkpoint writes outstanding | 236,000 | 5.4 | 54,000 | 30 |
| 8 instead of 16 generations per ring | 221,000 | | | 28 |
| Appending 16 instead of 64 blocks per slice | 214,000 | 5.7 | | 30 |
| Receiving 1 MiB instead of 256 KiB per call | 213,000 | | | 33 |
| Half as much time for background work | 188,000 | | 51,000 | |
| Polling only below 30 µs per iteration | 216,000 | | | |
| Polling for 1 ms, below 300 µs per iteration | | 3.5 | 55,000 | |

None was kept.

## Two errors of measurement

`bench` started its load while the prefill still filled the journals. It now waits for them to drain.
That was expected to remove much of the overload at the peak, but one pool is still overloaded.

Four pools per controller first shared the default 512M journal, and the peak's write p50 was 31 ms.
With a 2G journal it was 0.2 ms, and saturation rose from 253,000 to 443,000 writes/s. The volume sizes
also differed between those runs.

## Next

Short runs on small volumes hid the largest gap: half-full pools sustain 40% of the short-run rate. A
second thread for the store, rejected in [0004](0004-first-profile-of-the-pair.md), should be measured
on that load. Pauses should be measured with each shelf on its own device, to separate the disk's sync
latency from the takeover.

# What limited a first copy

## Problem

A first copy ran at 0.29 to 0.51 GB/s, against 1. Further copier threads had gained nothing, and were removed ([6604](6604-copier-threads-and-paced-updates.md)). Each of those figures was the only copy of a fresh VM.

## Measurements

Copies of 2 GiB into one pool, each after the deletion of the last. A quiet VM with 32 vCPUs, tmpfs, TLS and polling; one run for each row.

| Copier threads | The destination's disk files | MB/s |
|---|---|---|
| Four further ones | As allocated | 373; then 1,202 |
| Four further ones | Read through a mapping beforehand | 1,032; 1,300; 1,246 |
| Only one | The same | 586, with that thread 91% busy |

In the slow copy, the destination's ring stayed three quarters full and drained at 400 MiB/s, with no thread over 60% busy.
`fallocate` on tmpfs does not touch its pages, and a VM's host supplies a page at its first touch. So the limit was the benchmark's storage. That cause is inferred from the second row: the host's faults were not counted.

Behind it was the copier's one thread, which decrypts, copies and encrypts every byte. The further threads are restored as they were. They take 4.7 to 4.9 s of CPU for this copy, with polling, instead of 3.4.

## What remains

The lag and the copy over 80 ms were not measured again. That copy ran at about 260 MB/s, where the window of 64 MiB allows 800. Whether the benchmark's proxy or the first touch limited it is not known.

# The first profile of a whole pair

## Limits

An idle 32-vCPU AMD EPYC VM, with all shelves and journals on one ext4 virtio disk that writes
2.5 to 2.8 GiB/s. A mirrored write costs 1.5 times its size in disk bandwidth, so the disk allows about
440,000 4 KiB writes/s. A survivor that logs to three shelves costs 4.5 times, which allows 145,000.

Each figure below is one run of 3 s with the log-structured store and encryption, and runs on this VM
differ by about 10%. They guided the work; `docs/performance.md` has the repeated measurements.

## Changes

| Change | Effect |
|---|---|
| Disk log to two shelves, Reno instead of BBR, and prefaulting the journal, measured together | Saturation 185,000 to 211,000 writes/s. Survivor 80,000 to 115,000. Pause after a kill 29 to 22 ms. |
| 1.5 MiB instead of 8 MiB of checkpoint writes outstanding, one column per iteration | Survivor's p99 22 to 13 ms, and p99 through a kill 14 to 6 ms. Saturation 211,000 to 192,000. |
| A poll window of 30 µs instead of 200 µs | 4.8 to 3.9 cores at saturation, at 221,000 writes/s. Not kept: it is no longer than the gaps at depth 1. |
| Polling only while iterations are short | The same aim. With a limit of 15 µs, depth 1 fell from 38 to 315 µs, because waking the peer alone takes longer, so polling never started. Kept with 60 µs. |
| Background slices get as much time as the events before them (shared machine, tmpfs) | Overloaded 8 KiB mix: 31,000 to 39,000 writes/s. |
| mimalloc (shared machine, tmpfs) | 4 KiB writes 142,000 to 163,000/s, 8 KiB reads 75,000 to 84,000/s. |
| mimalloc with huge pages | No gain, and reads were slower. Dropped. |
| Stopping glibc from trimming its heap | No gain at saturation. Dropped. |

Writing the log to two shelves needs no extra mailbox state: each log disk still holds one chain from
`disk_log_start`, so recovery is unchanged. The price is paid only at a second failure, when the third
shelf must first catch up on the live part of the journal.

## A thread for the store

One pool's loop carries about 19,000 writes and 19,000 reads of 8 KiB per second from 32 hosts, and no
function has more than a tenth of its profile. Moving the store to a second thread would take about
half of the write cost off that loop. It was not built: it adds two thread hand-offs to every read
from the store, and more pools per controller give the same parallelism with no shared state. With four
pools per controller the pair carried the full 60,000 plus 60,000.

# Suspected limits that did not show

A model that had not written the code tried to provoke these on a machine with a load average of 70 to 130. That they did not show is no proof of their absence.

| Suspected | Tried | Result |
|---|---|---|
| Attaches to a shared volume pause writes | Shelves at 1.5 MiB/s, 12 streams of one host or of 12 hosts, and 1 or 4 attach loops of the writer. Then shelf links of 3 MB/s, a stream on another volume, and 4 or 12 attach loops. | The longest writes took 1.0, 1.8, 2.2 and 4.5 s. |
| Large metadata makes the owners alternate | 412,000 unmappings in a pool of 256 MiB without `journal.sync`, then a crash and a restart of the owner | No endless alternation, and 1.7 s. From 310,000 on, the watchdog repeatedly reported the partner as hung, the mirror was often stale, and the partner's other pool reached epoch 20. |
| Unread replies exhaust memory | 8 NVMe hosts with 10 queues of 120 unread reads of 256 KiB, half of them at 5 IOPS, for 25 s | `RssAnon` grew by 378 MiB. |
| Congestion prolongs a takeover | Both controllers shaped to 2 MB/s with a queue of 2 s, a stream of 48 writes of 256 KiB, then a frozen owner and watchdog | A database with one write in flight waited 8.1 s. The stream and an open loop waited 36 s, which includes their own backlog and had no control. |
| Partial packet loss causes no takeover | 20% between the owner and its hosts only; 30% of packets over 500 bytes only | The partner took over, with pauses of 4.3 s. |
| Recovery after a power loss exceeds 15 s | Both journals removed, shelf links of 1.5 MB/s, and a journal that pacing kept at 21% | 8.0 s in a closed loop |

Not tried: a rollback with 189,000 snapshots, a `statvfs` call that hangs in `SpareSpace`, CPU oversubscription, packet loss below 10%,
recovery below feature level 3 or with a stale mirror and a slower shelf, and the pauses of Linux guests.

Two observations have no test:

- A program that lowered `RLIMIT_DATA` to 1 MiB and started 200 writes of 8 MiB through libpairstore aborted with an uncaught `std::bad_alloc`, in its one run.
- After a `disk add` that failed on one shelf, that shelf's slots stayed `unavailable` with the cluster file restored, and `rolling-restart`
  refused the pair until they were installed. It was seen once.

# One admission queue, and limits that delay one volume

## Problem

A write passed three queues in series: the volume's limit, a move's gate and the fair queue. Each had
its own timer and token bucket, and each copied the payload. None knew about connections, so the
requests of a closed connection stayed and were charged. The limit's bucket kept its debt when the
limit changed: one 256 KiB write at 100 bytes/s blocked the volume for 44 minutes.

A request that waited for its limit also held two things that the volumes of a connection share: the
16 MiB of flow control, and the window of 16,384 sequence numbers. The second was easy to miss. One
request that waits 250 ms stops a neighbour that issues more than 65,000 requests/s.

## Decision

`AdmissionQueue` is the only holder of waiting requests. A move only answers "when may this volume
be written?". A volume that must wait for its own reasons is suspended in the fair order and keeps
its finish tags, so the volumes of one move still take turns. A request that need not wait is executed
from the connection's buffer. One that waits is copied once, and gets a checksum.

| Option for the shared budgets | Verdict |
|---|---|
| Let the limit yield when the window is half used | Rejected. With a busy neighbour, the limited volume gets its whole queue depth several times a second. |
| One session per volume in the library | Rejected. Claims, fencing and session limits are per session. |
| Refuse with `kDeferred`, and let the client hold the request | Chosen for native clients. Only a first transmission may be deferred, because an earlier one could still be applied. |
| For NVMe, withhold R2T until the limit allows the write | Not built. It needs no memory, but every protocol would need its own waiting state. |
| For NVMe, hold the command outside flow control | Chosen, with 256 MiB per pool. Its session never resends, so it needs no window at all. |

A stock host's command is released after 9 s. Releasing it as soon as the backlog exceeds 10 s looks
equivalent, but is not: every new command would push one out, and a host with a deep queue would run
unlimited. With the deadline it gets one queue depth per 9 s. Yielded commands are not charged, or the
debt would grow without bound.

The pool varies the delay that it suggests by up to 20 ms. Otherwise the nearest of several hosts of
one volume would win every turn.

The gateway had the same two faults. Its memory limit was per thread, and is now also shared out per
volume. It kept the requests of a closed NBD connection, and now drops those that it has not sent.

## Speed

`pairstore bench --duration 4s` on a default local pair, before and after the commit that merged the
queues, alternating. Both are clang `-O1` builds, on 32 cores at a load average of about 55 from other work.

| Run | Writes/s before | Writes/s after | Controllers' user CPU per write before | After |
|---|---|---|---|---|
| 1 | 201,000 | 205,000 | 8.6 µs | 8.7 µs |
| 2 | 183,000 | 177,000 | 9.1 µs | 9.1 µs |
| 3 | 183,000 | 191,000 | 8.7 µs | 8.9 µs |

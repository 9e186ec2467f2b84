# The documented limits, at their values and past them

Each case ran on a local pair with default timeouts and 63-character names, and then through a killed owner, a
resync, a planned takeover and a restart of all nodes. The build was g++ -O2, on 32 cores at a load average of 45 to 80
from other work, so the times are pessimistic. Each figure is from one run. They come from
`pairstore_loop_longest_iteration_seconds`: *running* is before the kill, and *loading* is the resync or restart.
No controller aborted.

| Case | Running, ms | Loading, ms | Past the limit |
|---|---|---|---|
| 16,384 volumes and snapshots, of 1 PiB each | 30 | 53 | Refused in 30 ms |
| 16,384 hosts with NQNs of 223 characters | 16 | 41 | Broke all host commands. Now refused. |
| 2,000 volumes mapped to 100 hosts, through the API | 84 | 206 | |
| 262,144 mappings of 2,048 volumes | 148 | 361 | Had no limit. Now refused. |
| 262,144 mappings and 16,384 volumes, before the fixes | 202 | 336 | |
| A move of 200 volumes with 2,800 snapshots and 44,000 mappings, in 7 s | 93 | 79 | 201 volumes or 3,200 items: refused in 0.3 s |
| 9,000 sessions with 512-byte names, 8,300 connections, 16,000 hosts on one volume, 2 MiB journals | 36 | 102 | Connections beyond 8,192 and a 513-byte name are refused |

A name of 64 characters, a size of 1 PiB plus 512 bytes and an API body over 64 KiB are refused at once. The move of a
volume with 300 hosts is cancelled in 0.1 s. The limits of NVMe, NBD and frames were not run here.

## Faults found

- Mappings had no limit. At 1.15 million, encoding the metadata outlasted `watchdog.hang_timeout`. The partner took
  the pool, and no resync had finished 30 s later. A pool of 1 MiB could not write a checkpoint with
  16,000 volumes and 144,000 mappings, nor one of 16 MiB with 208,000. One of 64 MiB still could with 400,000.
  The limit is now 262,144, and one per KiB of capacity. The owner checks it before it appends the record.
  A check in `apply_record` would change the result of records that 0.1.0 has acknowledged.
- The manager stored the 16,385th host, which every pool refused. Each later host command then failed, and the
  synchronization stopped at that name, before any revocation that sorts after it.
- The first connection after any command copied all mappings, although it needed only the credentials. With 262,144
  mappings, opening a connection and a session took 173 ms (median of 20). It now takes 0.8 ms.

## What remains

- After any command, the next boundary encodes the whole catalog, on both controllers, in 0.3 to 0.6 ms per 1,000
  mappings. That is far above a few milliseconds for a large catalog. A restart at the limit can exceed
  `watchdog.hang_timeout` on a busy machine, although the pool stayed on its owner here. With a connected NVMe host, a command also
  rebuilds the view of all hosts that have an NQN.
- Each checkpoint rewrites the whole metadata, about 67 bytes per mapping. In a full pool of 64 MiB, 64 KiB
  overwrites fell from 146 to 88 MiB/s with 100,000 mappings.
- Each command scans the catalog: 2,200 commands per second with 16,384 volumes, and 12,000 to 21,000 with 2,000.
- An unmapping leaves a fence until its host or volume is deleted, and fences do not count toward the limit. 400,000
  of them hold the loop for 206 ms.
- Only mappings are bounded by the pool's capacity. A full pool of 1 MiB writes checkpoints with 16,384 volumes and
  16,384 hosts, but not with a further 8,000 sessions that have 512-byte names.
- Each host command reads all hosts from etcd, and takes 2 s with 16,384. Concurrent ones retry on conflict: 16 clients
  had not created 2,048 hosts after 80 s.
- The cancellation of a move with too many host names says only that a message exceeds 16,384 bytes.

# A layout by subsystem

## Problem

`src` had 40 flat directories. The store spanned seven, and `nvme` depended on `ha` for three files that
were not about it. Six rate limiters, six lifetime guards and seven lists of unawaited tasks were each
written by hand.

## Directories

Each former directory stays a library, so that dependencies remain checked by the linker, and 16 parents
group them. Three proposed positions would have made a cycle between parents:

| Proposed | Cycle | Position |
|---|---|---|
| The REST client under `manager` | `libpairstore` uses it, and the manager uses the host client | `protocol/api` |
| Operator requests under `cli` | The manager uses them | `manager/admin` |
| `DiskArray` under `store` | The shelf client implements it, and the store uses that client | `shelf` |

`daemon` remains, as the life cycle that the manager shares with the other nodes. Its former contents
made the manager and the gateway link the controller.

## Primitives

- `TaskSet` follows the block reader's list, in which a finished task moves itself aside. The other six
  scanned all tasks at each addition.
- `RateLimiter` holds only the time at which the charged work is paid for. The users' queues and timers
  differ too much to share. The rebuild's limiter had no bound on its credit from one step, and now has 100 ms.
- `PAIRSTORE_CHECK` captures its left operand with `<=>`, the only operator that binds between arithmetic
  and comparison without a compiler warning. It prints numbers and errors only, since other operands can
  be keys or patient data.
- Mutations are named by strings. As an enumeration in a base header, each new one rebuilt the whole tree.

The benchmark `store_scale` was the only user of a factory hook in `LogStore`. Both are deleted, and commit
`b028a92` holds them.

## Speed

Three alternating runs of 5 s on an idle 32-vCPU AMD EPYC VM, with journals and shelves in tmpfs, polling loops and
`journal.sync` off. The later commit has the new layout, front-end layer and admission queue, and also the
checksums of entry 0310. Median and range:

| | `b028a92` | `87c74bc` |
|---|---|---|
| 4 KiB writes/s | 376k (372k to 379k) | 374k (369k to 389k) |
| Server CPU seconds per million writes | 19.9 (19.8 to 20.0) | 19.8 (19.4 to 20.0) |
| Depth 1, p50 in µs | 35 (33 to 38) | 32 (32 to 38) |
| Pause at a kill, ms | 10.6 (10.2 to 12.5) | 6.7 (6.6 to 9.3) |
| A survivor's 4 KiB writes/s | 297k (296k to 309k) | 279k (271k to 290k) |

The survivor verifies its records before it sends them to the disk log. Doing that once for each shelf gave 255k
(222k to 270k) against 303k at `549e396`. A profile showed 12% of the process in the CRC and `verify_record`. A group is
now verified once, and the remaining 6% is attributed to that pass without having been isolated.

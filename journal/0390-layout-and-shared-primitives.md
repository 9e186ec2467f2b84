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

# Fencing at the shelf

## Problem

A former owner's late write must never land. The fence is also part of every takeover's pause.

## Options

These were decided by argument, and only the last was built.

| Fence | Why it is not enough |
|---|---|
| The controller checks its ownership before each write | It can freeze between the check and the write. |
| The shelf checks the epoch when a request arrives | The request can wait in the write throttle, or in the kernel, past a `reserve`. |
| The shelf checks when the I/O starts, and `reserve` waits for started I/O | An owner that times out and reconnects keeps its epoch, so its abandoned write can land after the retry. It also cannot tell that a restarted shelf lost its unsynced writes. |
| The same, and each `reserve` issues a volatile session token | Chosen. |

Details that the fence depends on:

- A killed shelf's io_uring writes can outlive the process. They hold the open file and therefore its
  `flock`, so a restarted shelf that waits for the lock has also waited for them.
- Syncs of one disk run one at a time. Linux reports a writeback error once per open file, so of two
  concurrent syncs the successful one could reply first.
- A failed mailbox write may have landed. The shelf overwrites that slot before it reports any state,
  or the record could appear after a restart, when a later `reserve` has already returned the old one.
- Writes to a removed or truncated file succeed. The shelf checks the link count and the size after
  each batch of completions, so that it does not call such a write durable.

## Cost

Request to reply, with client and shelf on one event loop and a Unix socket. Four disk files on ext4 on
a virtio disk, on an otherwise idle 32-vCPU EPYC VM. Three runs of 30 requests, or 300 for the log.

| Request | Median p50 | Worst |
|---|---|---|
| `reserve`, idle: four durable labels in parallel | 0.33 ms | 0.48 ms |
| `reserve` directly after 8 MiB of data writes | 3.4 ms | 4.6 ms |
| Mailbox write | 0.20 ms | 0.41 ms |
| Durable 4 KiB log write to a block never written before | 0.37 ms | 0.49 ms |
| The same block again | 0.18 ms | 0.72 ms |

On a shared machine with load average 44 and a busy disk, the two `reserve` rows were 3.1 ms and 9.3 ms,
and 35 ms at worst.

Outstanding data writes, not the labels, decide the fence's share of a pause, so the owner should bound
them. The log disk is sparse, which doubles its write latency on the first lap. It is not prewritten,
because that would write three times the journal's size when a pair is created.

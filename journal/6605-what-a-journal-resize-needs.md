# What a resize of the journal needs

It was not built then. [7500](7500-resizing-the-journal.md) has the design that was.

A byte of the journal is at `offset % ring size`, and no record wraps. The size is in the region header, the local log's header, the size of each log disk and the mailbox record.
The mirror stream assumes equal rings, and `PoolState`, the journal writer and the log threads take the size when they are constructed. These options were compared by reading the code.

| Option | Result |
|---|---|
| Restart one controller with the new size | It cannot be the mirror, so the handover that must follow is vetoed, and each log disk would need both layouts. |
| Grow by a whole multiple, and let each node repeat its file's contents | No record then straddles a lap. But a shelf that converts while an old owner still writes loses records, and the searches by LSN would find the duplicates. |
| Seal the pool, and restart the pair | The simplest safe one. It is an outage of the pair for some seconds. |

To seal, the owner pauses writes, checkpoints everything, and writes a mailbox record with the next size. A takeover that adopts a sealed record skips the recovery, and has each shelf and controller create its log anew.
That needs a field in the mailbox record, and so a feature level. It also needs rules for a node that was absent and returns with the old size, and the same step in the model.

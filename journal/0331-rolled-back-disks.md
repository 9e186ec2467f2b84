# Disks that are rolled back alone

## Problem

Only the mailbox record showed a shelf's age. Old copies of its data disks had valid labels and the right IDs, so
`status` showed full redundancy, and the loss of another shelf stopped reads.

## Options

| Option | Result |
|---|---|
| Compare the labels' epochs | They change only at a takeover. |
| Scrub after each shelf restart | Reads the whole pool, and `degraded_bytes` is wrong meanwhile. |
| The shelf copies a counter of each disk to its mailbox disk | Misses the checkpoint whose record reached only the other two shelves. Chosen for the log disk, which has no sync to attach a counter to. |
| Each sync advances a generation in the label, and the store's root keeps it | Chosen for data disks. It is exact: a root names only synced data. |

A sync now also reads 8 KiB and writes 4 KiB durably, concurrently with the flush. The read keeps a running shelf from
overwriting the evidence of a copy that was made over its open file. The cost was not measured by itself.

Invalidating the disk in memory is not enough: the rebuild's syncs advance the old generation, and if the owner then
crashes before a checkpoint, its successor sees nothing wrong. The owner therefore has the shelf give the disk a new ID
first. It waits while any segment depends on the disk, so that a rollback beyond parity destroys nothing and the right
files can be put back.

## Wrong guesses

- A rolled-back log disk seemed dangerous under a running owner, but the owner rewrites the log whenever a shelf
  reconnects. It loses writes only if both journals are gone, the second log disk is down, and the writes are newer
  than the mailbox record.
- The periodic label read counted as progress, and hid a stalled write on the same disk. It now runs only on idle disks.

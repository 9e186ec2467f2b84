# Resizing the journal

## Problem

A pair kept the journal size with which it was created. [6605](6605-what-a-journal-resize-needs.md) found that a resize needs a sealed pool, and proposed a new mailbox field for that.
The stored formats of 0.2.0 were frozen by then.

## The seal needs no new field

The mailbox record already has `journal_capacity_bytes`, and a controller with another ring already refused it. So a record with the new capacity and no live records *is* the seal:
no controller with the old ring can follow it, and any controller with the new ring can. [takeover.md](../docs/takeover.md#resizing-the-journal) has the steps. The options were compared by reading the code.

| Question | Option | Result |
|---|---|---|
| Who proves that the journal is empty | An offline tool on each controller, after an orderly stop | The mailbox's `committed` lags, so it would have to repeat recovery. It also needs a login on five machines. |
| | The serving owner | Session expiry, schedules and the store's root commits append or write the record although hosts are paused. Each would need a switch. |
| | A takeover, between its steps 4 and 5 | Chosen. The fence has stopped every writer, and recovery has found the true end. A late record only makes it an ordinary takeover. |
| When a controller replaces its file | At its start, after a read of the mailboxes | It could not start without a shelf majority, and a crash after the edit of the cluster file would keep it down. |
| | It runs with its file's size until every pool is sealed | Chosen. The same code handles the normal case, a crash, and a journal that returns from a copy. |
| A seal on one shelf, whose writer has crashed | Ignore it | Unsafe: a majority that includes that shelf adopts it. |
| | Replace the file at once | A partner that has not seen it can go on with the old size. |
| | Write it back under a new epoch | Chosen. It is what Paxos does with any accepted value. |
| Log disks | Create them anew | All three would count as replaced at once. |
| | Grow them at the shelf's start, and never shrink them | Chosen. A shelf does not know the ring's size, so a larger file serves both. |

The bytes of the old layout stay on the log disks. They have lower LSNs than the checkpoint, or are of abandoned epochs, as are the leftovers of an earlier lap.

A checkpoint normally ends at a boundary, which the disk log pads. The seal moves `checkpoint` over that padding, because a `committed` before it would contradict the nodes' receipts.

## What the tests found

`journal_resize_test.cc` runs the simulator's checked workload through a resize, with each kind of log, and crashes at four steps. About 380 further runs with other seeds passed.
Its first version found one bug: the write-back of a seal waited for `TakeoverDeferral`, which a standby that refuses the record no longer updates. The pool stayed offline.

An independent check under recorded load found another. A second instance of a controller read the file's size, waited for the lock through a shrink, and then extended the new file. The size is now read under the lock.

In 20 runs of `test_journal_grows_and_shrinks_under_load`, with a journal of 8 to 40 MiB on a machine that was also compiling, the longest pause of an NBD host was at most 1.7 s.
In one run each, emulated Linux guests with `pairstore connect` had no error, and paused for 1.2 s with NVMe and 2.9 s with iSCSI. No pause was measured with a large, full journal.

## What remains

- A sealed pool cannot go back to the old size by itself. If another pool of the pair cannot checkpoint, it stays offline until that is repaired. The command checks for such obstacles before it seals any pool.
- The pause includes the checkpoint of a full journal. The pools could checkpoint without a pause first, which gains nothing under a saturating load.
- The SPIN model has no ring size, and so does not cover the resize.

# Two journals restored from a copy

Without `journal.sync`, restoring both journals from a copy can roll back a write without an error. No node can prevent that.

| | First history | Second history |
|---|---|---|
| Time 0 | Both controllers are killed. | Both journal files are copied. |
| 1 ms later | | A write is committed to both journals, and acknowledged. Both controllers are killed. |
| Then | Both start. | Both files are restored, and both controllers start. |

The commit sends nothing to a shelf, which is the purpose of the setting. So the shelves have received the same messages and hold the same
bytes in both histories, and so do the journals. The first is a crash of two processes, after which the pool must return by itself. It
therefore returns in the second too.

A file's inode or change time does not tell them apart: a snapshot of the file system or the device restores those as well, and moving
a journal to another device changes them. A mailbox write before each acknowledgement would, and costs as much as the disk log.

The window ends with the next mailbox record, after at most `detection.heartbeat_interval`. Recovery then finds a gap. Within the window,
the host that wrote knows the LSN, and refuses the pool.

**Test.** `OnlyTheWriterNoticesThatBothJournalsLackItsLastWrite` checks both statements. `restored_journal_without_sync_loses_write.py --both` shows the loss.

## The other limits of recovery

| Limit | The two histories |
|---|---|
| The same part of the last write is damaged on both log disks, beyond its parity | The first row of "What remains" in [0670](0670-what-a-torn-tail-can-hide.md). A second log round trip before each acknowledgement would tell them apart; [1718](bugs/1718-the-same-sector-damaged-on-both-log-disks.md) tried it. |
| A former owner writes a shelf that the new owner cannot reach | [2105](bugs/2105-a-former-owner-writes-an-unreserved-shelf.md) |
| Nodes are restored, and the only newer one has lost power before its header recorded the commit | Below. [2760](bugs/2760-a-newer-node-counted-as-old.md) only states the limit. |

In both of these, the partner has mirrored a record, loses power, and keeps the record's page but not its header's. The owner and the
shelves serve without the record after `takeover --from-disk-log`, and the partner returns.

| Nothing was acknowledged | The write was acknowledged |
|---|---|
| Every machine loses power before the record reaches a log disk, or the owner's page reaches its device. | The owner and the shelves are copied. The record is committed, all lose power, and the copies are restored. |

Every file has the same bytes in both. Stopping the pool would also stop it in the first, which is an ordinary power loss with a late controller.

A sync of the partner's header before each acknowledgement would tell these two apart, at the price of a further synced write in each commit.

## The limits of local logs

[Local logs](4303-local-logs.md) add two cases. If both controllers' files are restored from a copy, the first table above applies, because no shelf takes part in that commit either.

| Nothing was acknowledged | The write was acknowledged |
|---|---|
| The power fails during a batch, and both devices miss the same sector. | The batch completes, and the power fails before either header states it. The same sector is then destroyed on both devices. |

Parity in each batch would narrow that case as it does for the disk log. A header write before each acknowledgement would close it, and double the syncs.

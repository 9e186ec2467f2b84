# A pool with intact data and one mailbox had no way back

A model that had not written the code found it. One shelf was destroyed, and another lost only its mailbox disk. The pool was offline with
`no shelf majority`, and no command ended that.

**Cause.** An empty mailbox could be repaired only through a majority. A shelf without a vote also had all its data disks declared missing.

**Fix.** With all three shelves running, `takeover --accept-data-loss` reserves them and copies the remaining record to a shelf that has its original data
disks. It is not automatic, because the two lost mailboxes could have held a newer record. A data disk whose label has the recorded ID and
write generation now stays valid when its shelf loses its vote.

**Tests.** The reproducer `lost_mailbox_disk_loses_pool_with_intact_data.py`, also with `--during-rebuild`.

**Cost.** The pool is offline until an operator runs the command. Replacing a mailbox disk no longer causes a rebuild.

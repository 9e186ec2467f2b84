# A newer node was overwritten

A model that had not written the code found it. After `takeover --from-disk-log` with a restored journal, the partner returned with an
acknowledged write. The resync replaced its journal, and the pool went on serving the old data. A shelf that returned to four restored
nodes was overwritten likewise.

**Cause.** Nothing compared a returning node with the served history. Mailbox versions cannot: a restored pool issues them again.

**Fix.** The mailbox lists the served epochs with random IDs, and each node has a receipt of a commit. A receipt that the list lacks
ends the epoch, and blocks takeovers and resyncs until `--accept-data-loss`. It is stored in the journal headers and not in the mailbox,
because a write to two old shelves would supersede the current record on the third. A mirror's last record is no evidence in
general: with the disk log running, a takeover rightly abandons it.

**Test.** `tests/reproducers/takeover/newer_journal_returns_after_from_disk_log.py`, `RestoredJournalTest` and `RestoredNodesTest`.

**Cost.** A store of 40 bytes per commit, and up to 700 bytes in the mailbox record. An owner that could not rule out a revert, and was
continued with `--from-disk-log`, also stops for mirrored records that it had never acknowledged.

[2760](2760-a-newer-node-counted-as-old.md) covers a node that returns after 32 takeovers, or without its newest receipt.

# A deletion did not fit into a full journal

**Found by** a model that had not written the code. Sparse disks filled their file system under 4 KiB writes. `volume delete` timed out, so the shelves never
released their spare files, and the writes never resumed.

**Cause.** Small writes filled the journal to its last block, and the deletion also queued behind them.

**Fix.** Other requests leave 1/64 of the journal, up to 64 KiB. Only deletions and the opening of an administrator's session may use it. They pass a queue
that has stopped, and its pacing.

**Test.** `tests/reproducers/store/full_journal_blocks_deletion_on_full_file_system.py`.

**Cost.** Writes have that much less journal.

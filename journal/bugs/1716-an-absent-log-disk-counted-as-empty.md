# An absent log disk counted as empty

A model that had not written the code found it. After a power loss, one log disk had lost the block with the last write, and the
other's shelf started late. The pool served the previous data.

**Cause.** Recovery waited for an absent disk only if a second one showed a header.

**Fix.** Without a current journal, it waits for every log disk that the mailbox does not exclude. The simulator again erases the
last header of a log, which commit bb5def8 had taken out.

**Test.** `tests/reproducers/journal/late_shelf_and_erased_log_block.py` and
`LogTailTest.ARecordThatOneDiskHasLostWithoutATraceWaitsForTheOtherDisk`.

**Cost.** If both controllers lose power and a shelf or its log disk does not return, the pool needs `takeover --from-disk-log`.

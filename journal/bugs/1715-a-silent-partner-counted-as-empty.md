# A silent partner counted as empty

A model that had not written the code found it. An owner served old data while its paused partner had the write: with both log
copies damaged, or without `journal.sync` from a restored journal or reverted memory. The resync then replaced the intact journal.

**Cause.** Recovery, a restarted owner and the revert check each went on after a timeout.

**Fix.** While the record says `in_sync`, a controller whose journal is not current waits for the partner and for a read of its
journal. Without `journal.sync` every restarted controller does, and an owner refuses if the partner's journal is longer. An owner
that cannot rule out a revert stops serving and takes the same path. Two restored journals without `journal.sync` remain equal to
a write that was never sent.

**Test.** `tests/reproducers/takeover/timeout_skips_journal_of_paused_partner.py`,
`tests/reproducers/takeover/restored_journal_without_sync_loses_write.py`, `LogTailTest.NoTimeoutMakesRecoveryOmitThePartner` and
`RevertedControllerTest.NeitherAHangAlertNorATimeoutEndsTheWaitForThePartner`. The last two replace tests that expected the loss
after the timeout. The mutation `fixed-safety-timeouts` is
gone, because no timeout can cause the loss any more.

**Cost.** If both controllers fail and only one returns, the pool needs a command, unless that one kept its journal and
`journal.sync` is on.

# Two replaced log disks kept the pool offline

A model that had not written the code found it. After an orderly stop and the replacement of two log disks, the pool needed
`--accept-data-loss` although both journals were current.

**Cause.** Only the log disks could rule out that a current journal was an old copy.

**Fix.** Two other proofs count: the owner's orderly stop in the record's epoch, and a partner whose current `in_sync` journal is no
longer. The header's clean-shutdown flag is no such proof, because a restored journal gets it at the next stop.

**Test.** `tests/reproducers/disks/two_replaced_log_disks_keep_pool_offline.py`, the two tests
`RevertedControllerTest.*BesideTwoReplacedLogDisks`, and `RevertedControllerTest.AnOrderlyStopOfARestoredJournalRulesOutNothing`.

**Cost.** If both journals are restored and two log disks replaced, recent writes are lost unnoticed.

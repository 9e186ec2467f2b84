# A foreign 0.1.0 journal was overwritten

A model that had not written the code listed it. A controller started with the 0.1.0 journal of another installation, and the resync
replaced its records.

**Cause.** Such a journal has no UUID. If no mailbox record lists its ID, it looks like the controller's own after a missed resync.

**Fix.** The controller first copies the region to the first free `journal.unidentified.N`. With one fixed name,
an earlier copy blocked the next resync. A refusal was rejected: a 0.1.0 owner can start a resync
while its partner restarts for the upgrade, which leaves the partner's own journal unlisted.

**Test.** `tests/compatibility/test_unidentified_journal.py`

**Cost.** Such a start needs the journal's size in free space, and leaves a file for the operator to delete.

# An upgrade needs space for a journal copy

A model that had not written the code found it. A 0.1.0 controller whose mirror is stale is upgraded, and its file system has no room
for a second journal. It refuses each resync, and leaves an incomplete `journal.unidentified.1`.

**Cause.** No mailbox record lists a stale mirror's journal, and a 0.1.0 journal has no pool UUID. So the controller cannot tell its
own from another installation's, and copies it before a resync overwrites it.

**Status.** Open, and no fix was attempted. Skipping the copy would overwrite another installation's writes again, which is worse.
The error names the remedies: free space or move the journal away.

**Test.** `tests/reproducers/store/upgrade_needs_space_for_journal_copy.py`, which is expected to fail.

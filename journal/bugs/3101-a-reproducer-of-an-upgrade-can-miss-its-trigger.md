# A reproducer of an upgrade can miss its trigger

A model that had not written the script repeated `tests/reproducers/store/upgrade_needs_space_for_journal_copy.py` on the program with
its bug. It exited with 0 in 16 of 52 runs, although it was marked as showing the bug in every run.

**Cause, by reading.** The bug needs a journal that no mailbox record lists. A 0.1.0 owner replaces the listed ID when it starts a resync of the
killed standby, one heartbeat interval after the mirror became stale. The upgraded standby can start and read the record before that.

**Status.** The script is unchanged. The bug has been fixed and the mark removed, so a missed trigger cannot fail the test.
`upgrade_after_partner_restart_needs_journal_copy.py` waits for a checkpoint first, and showed its bug in 44 of 44 runs.

# A test depended on the order of a stop

The test suite showed it: `test_foreign_journal_is_not_replayed[0.1.0]` failed in 7 of 24 runs.

**Cause.** The test was wrong. `dev down` stops both controllers at once, so the mailbox says `stale` or `in_sync` by chance. With
`in_sync` and without `journal.sync`, a restarted owner waits for its partner's journal
([1715](1715-a-silent-partner-counted-as-empty.md)). A foreign journal of 0.1.0 has no identity. If its shelf versions happen to
be the higher ones, it looks like a current one beside three restored shelves, so it must not end that wait. The test always expected
the pool online.

**Fix.** The test accepts the wait if the status names exactly that case, and expects the pool online in every other.

**Cost.** None.

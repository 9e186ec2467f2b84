# A closed standard error became the journal

A model that had not written the code found it. A controller that was started with `>&- 2>&-` wrote its log over its journal, and
an acknowledged block became unreadable.

**Cause.** The journal's lock was the second file that the process opened, so it got descriptor 2.

**Fix.** `main` opens `/dev/null` for each closed standard descriptor, so the fix covers every command.

**Test.** `tests/reproducers/daemon/closed_standard_error_overwrites_journal.py`

**Cost.** None.

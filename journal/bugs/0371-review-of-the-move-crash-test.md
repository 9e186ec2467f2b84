# Review of the move crash test

Commit 34072b2 changed `test_move_survives_kills_of_both_owners_and_the_manager` without saying why: the
copy rate went from 1M to 2M, and each kill of an owner first waited for `in_sync`. This review is by a
model that did not write that change.

**Verdict: the changed test was less strict.**

- Nothing asserted that the move was still running at a kill. The doubled rate halved the time in which
  the three kills had to fall, and the waits used part of it. The test could pass with a move that had ended.
- The wait was not needed for a legal outcome. `dev up` returns with both mirrors in sync, and the two
  owners are in different pairs. It could only hide a mirror that was lost under the move's load, and a
  takeover that then failed.

The test has its original rate again and no wait, and asserts before each kill that the move is copying.

# A shelf with 32 more epochs blocks the served history

A model that had not written the code found it. Four nodes were restored and served writes, and the third shelf returned with 36
further takeovers. The pool stops with "no shelf majority", and `--accept-data-loss` fails. No wrong data is served.

**Cause.** That shelf's `served_epochs` no longer lists the epoch of the served shelves' receipts, so `is_of_forgotten_epoch()` exempts
them. Its record is not outvoted, and its versions show the served shelves as rolled back.

**Status.** Open, and no fix was attempted in code. That record alone cannot tell a served shelf from one that was only rolled back.
A fix must compare it with both other shelves before any controller stores its versions.

**Test.** `tests/reproducers/takeover/shelf_with_many_more_epochs_blocks_served_history.py`, which is expected to fail in
[most runs](3080-a-strict-mark-on-a-race-between-shelves.md).

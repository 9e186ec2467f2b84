# Seed 1000127 left the pool offline

The pool had no `journal.sync`, and `takeover.on_stale_mirror = "recover"`.

| Second | Event |
|---|---|
| 6.6 | Every node restarts. controller0 takes the pool at epoch 3, inherits LSNs 403 and 404 of epoch 2, which it had not mirrored, and is cut off from the shelves. |
| 8.7 | controller0 loses power. |
| 11.3 | controller1 uses its fallback, and serves from LSN 402. |
| 11.7 | It stops, because controller0 reports LSN 403 of epoch 2 as committed. |

**No write was lost.** controller1 committed its own LSN 403, which the simulator's `lost commit` check would have reported. The first suspects, overtaken groups and the damage on one log disk, played no part.

The takeover of epoch 3 had set `are_mirrored_records_committed` for epoch 2. That makes any record after the epoch's end evidence of a rollback, which is right while the end covers the owner's whole journal.
The takeover of epoch 4 moved the end back and kept the flag, so the former owner's inherited records became false evidence. A takeover by the partner that shortens an epoch now clears it.
Receipts of real commits still count. `UnacknowledgedRecordsOfAReturningOwnerAreNoMissingCommit` fails without the change.

`scripts/test.sh` omitted this seed for some commits instead, which was wrong. It no longer has such a list.

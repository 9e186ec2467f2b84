# A shelf with a higher epoch blocked the served history

A model that had not written the code found it. After the other four nodes were restored and had served writes, the pool stopped with
"no shelf majority", and `--accept-data-loss` failed.

**Cause.** That shelf's record had the highest versions of all three shelves, so the served ones counted as rolled back.

**Fix.** A record that lacks a commit of each other shelf is not their successor, so it is not elected. No controller stores the
versions of a record that lacks any known commit. The shelf's receipt still stops the pool until the operator chooses.

**Test.** `tests/reproducers/takeover/shelf_with_higher_epoch_blocks_served_history.py` and `OnlyAShelfHasAHigherEpoch`.

**Cost.** None.

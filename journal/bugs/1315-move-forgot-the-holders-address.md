# A move forgot what identifies the holder

Found by a model that had not written the code. After a move, a clone of an NVMe or iSCSI host, or a second machine with the library of 0.1.0, took the claim without fencing the holder, which then overwrote its data.

Cause: the import dropped the holder's controller mask and address, so any address passed for the holder.

Fix: from feature level 4, a move keeps the address of a writer that states no machine. An initiator whose claim a clone has inherited is
[fenced when it returns](2000-a-former-path-took-its-claim-back.md).

Tests: `move_gives_claim_to_clone_without_fence.py`, also with `--nvme`, and `released_library_bypasses_claim_after_move.py` in `tests/reproducers/clients`.

Cost: a holder that states no machine and reaches the destination from another address replaces its earlier boot there, which leaves a fence.
